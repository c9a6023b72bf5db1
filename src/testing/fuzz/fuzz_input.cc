#include "fuzz/fuzz_input.h"

namespace wutong::fuzz {

uint8_t FuzzInput::ReadByte() {
  if (bytes_.empty()) return 0;
  const auto byte = static_cast<uint8_t>(bytes_.front());
  bytes_.remove_prefix(1);
  return byte;
}

std::string FuzzInput::ReadString() {
  const size_t size = ReadByte();
  std::string text(bytes_.substr(0, size));
  bytes_.remove_prefix(text.size());
  return text;
}

uint64_t FuzzInput::MutateInteger(uint64_t value) {
  const uint8_t choice = ReadByte();
  if (choice < 128) return value;
  switch (choice % 8) {
    case 0:
      return ReadByte();
    case 1:
      return ReadIndex(8);
    case 2:
      return value + static_cast<int8_t>(ReadByte());
    case 3:
      return uint64_t{1} << ReadIndex(64);
    case 4:
      return ~uint64_t{0} >> ReadIndex(64);
    case 5:
      return value ^ (uint64_t{1} << ReadIndex(64));
    default:
      return known_values_[ReadIndex(known_values_.size())];
  }
}

Buffer FuzzInput::ReadBuffer() {
  constexpr std::array<size_t, 4> kLargeSizes = {513, kChecksumChunkSize + 1, kMaxBlockSize,
                                                 kMaxBlockSize + 1};
  const size_t index = ReadIndex(32);
  return Buffer::CopyFrom(index < kLargeSizes.size() ? std::string(kLargeSizes[index], 'x')
                                                     : ReadString());
}

}  // namespace wutong::fuzz
