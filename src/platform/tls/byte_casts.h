#pragma once

#include <string_view>

namespace wutong::tls {

inline const unsigned char* CastToBytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}
inline unsigned char* CastToBytes(char* data) { return reinterpret_cast<unsigned char*>(data); }

}  // namespace wutong::tls
