// A checksum shows only that a block is as it was written. These check what readers rely on.
#pragma once

#include "base/codec.h"
#include "fs/layout.h"

namespace wutong::fs {

bool IsWellFormed(const GroupHeader& header);
bool IsWellFormed(const SerialChunk& chunk);
bool IsWellFormed(const MapPage& page);
bool IsWellFormed(const Inode& inode);

// Like DecodeTagged, but also fails with kCorrupt unless the structure is well formed.
template <typename T>
Result<T> DecodeStructure(const Buffer& data) {
  Result<T> value = DecodeTagged<T>(data);
  if constexpr (requires { IsWellFormed(*value); }) {
    if (value && !IsWellFormed(*value)) {
      return MakeError(ErrorCode::kCorrupt, "a field of structure {:#x} is out of range",
                       T::kFormatTag);
    }
  }
  return value;
}

}  // namespace wutong::fs
