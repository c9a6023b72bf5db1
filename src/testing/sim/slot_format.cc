#include "sim/slot_format.h"

#include <cstring>

#include "base/bit_mixing.h"

namespace wutong::sim {
namespace {

// Every word depends on the value and on its position. The value 0 gives zeros.
void FillSlot(SlotValue value, char* bytes, size_t slot_size) {
  const uint64_t step = value * kGoldenRatio;
  for (size_t offset = 0; offset < slot_size; offset += sizeof(value), value += step) {
    std::memcpy(bytes + offset, &value, sizeof(value));
  }
}

}  // namespace

Buffer EncodeSlots(std::span<const SlotValue> values, size_t slot_size) {
  Buffer bytes = Buffer::Allocate(values.size() * slot_size);
  for (size_t i = 0; i < values.size(); ++i) {
    FillSlot(values[i], bytes.GetMutableData() + (i * slot_size), slot_size);
  }
  return bytes;
}

std::vector<SlotValue> DecodeSlots(std::span<const Buffer> pieces, size_t slot_size) {
  std::string bytes;
  for (const Buffer& piece : pieces) bytes.append(piece.GetView());
  std::vector<SlotValue> values;
  for (size_t offset = 0; offset < bytes.size(); offset += slot_size) {
    const std::string_view slot = std::string_view(bytes).substr(offset, slot_size);
    SlotValue value = 0;
    std::memcpy(&value, slot.data(), std::min(sizeof(value), slot.size()));
    values.push_back(EncodeSlots({&value, 1}, slot_size).GetView() == slot ? value : kCorruptSlot);
  }
  return values;
}

}  // namespace wutong::sim
