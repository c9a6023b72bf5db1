// The bytes that represent the slots of a file.
#pragma once

#include <span>
#include <vector>

#include "sim/history.h"

namespace wutong::sim {

// `slot_size` is a multiple of 8, and at least 16.
Buffer EncodeSlots(std::span<const SlotValue> values, size_t slot_size);
// A slot that is partial, or is neither zeros nor an output of EncodeSlots, is kCorruptSlot.
std::vector<SlotValue> DecodeSlots(std::span<const Buffer> pieces, size_t slot_size);

}  // namespace wutong::sim
