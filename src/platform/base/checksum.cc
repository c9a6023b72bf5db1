#include "base/checksum.h"

#include <isa-l/crc.h>

namespace wutong {

uint32_t ComputeCrc32c(std::string_view bytes, uint32_t previous) {
  // ISA-L does not modify the input, and applies neither the initial nor the final inversion.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

}  // namespace wutong
