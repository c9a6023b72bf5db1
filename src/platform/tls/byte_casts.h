#pragma once

namespace wutong::tls {

inline const unsigned char* CastToBytes(const char* data) {
  return reinterpret_cast<const unsigned char*>(data);
}
inline unsigned char* CastToBytes(char* data) { return reinterpret_cast<unsigned char*>(data); }

}  // namespace wutong::tls
