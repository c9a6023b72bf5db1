#include "lock/lock_messages.h"

namespace wutong::lock {
namespace {

constexpr size_t kFixedFieldsSize = 64;
constexpr size_t kHeldLockSize = 12;
constexpr size_t kBlockVersionSize = 20;

size_t EstimateBlockSize(const Block& block) {
  return kFixedFieldsSize + block.data.size() + 5 * block.checksums.size();
}

}  // namespace

size_t EstimateSize(const ScanPage& page) {
  size_t size = 0;
  for (const Block& block : page.blocks) size += EstimateBlockSize(block);
  return size;
}

size_t EstimateSize(const ClientBody& body) {
  size_t size = kFixedFieldsSize;
  if (const auto* stage = std::get_if<StageMessage>(&body)) size += EstimateBlockSize(stage->block);
  if (const auto* release = std::get_if<ReleaseMessage>(&body); release && release->attachment) {
    size += EstimateBlockSize(*release->attachment);
  }
  if (const auto* report = std::get_if<ReportMessage>(&body)) {
    size += report->locks.size() * kHeldLockSize;
  }
  if (const auto* relay = std::get_if<RelayMessage>(&body)) {
    for (const Block& block : relay->blocks) size += EstimateBlockSize(block);
  }
  return size;
}

size_t EstimateSize(const MasterBody& body) {
  size_t size = kFixedFieldsSize;
  if (const auto* grant = std::get_if<GrantMessage>(&body); grant != nullptr && grant->block) {
    size += EstimateBlockSize(*grant->block);
    if (grant->attachment) size += EstimateBlockSize(*grant->attachment);
  }
  if (const auto* result = std::get_if<ReadResultMessage>(&body))
    size += EstimateSize(result->page);
  if (const auto* result = std::get_if<RelayResultMessage>(&body)) {
    size += result->blocks.size() * kBlockVersionSize;
  }
  return size;
}

}  // namespace wutong::lock
