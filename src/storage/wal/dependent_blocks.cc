#include "wal/dependent_blocks.h"

namespace wutong::wal {

void DependentBlocks::AddAttachment(const SpilledAttachment& attachment) {
  attachments_[attachment.number] = attachment;
  attachment_bytes_ += attachment.size;
  for (const BlockNumber dependent : attachment.dependents) {
    attachments_by_dependent_[dependent].insert(attachment.number);
  }
}

bool DependentBlocks::TryInsert(const Block& block) {
  const auto first = attachments_by_dependent_.lower_bound(block.range.first);
  const auto last = attachments_by_dependent_.lower_bound(block.range.GetEnd());
  if (first == last) return false;
  if (block.IsPresent()) {
    blocks_.Insert(block);
    return true;
  }
  attachments_by_dependent_.erase(first, last);
  blocks_.Remove(block.range, block.version);
  return false;
}

std::vector<Block> DependentBlocks::RemoveAttachments(BlockRange range) {
  std::vector<Block> released;
  auto entry = attachments_.lower_bound(range.first);
  while (entry != attachments_.end() && range.Contains(entry->first)) {
    const SpilledAttachment& attachment = entry->second;
    for (const BlockNumber number : attachment.dependents) {
      const auto dependent = attachments_by_dependent_.find(number);
      if (dependent == attachments_by_dependent_.end()) continue;
      dependent->second.erase(attachment.number);
      if (!dependent->second.empty()) continue;
      attachments_by_dependent_.erase(dependent);
      blocks_.CopyRange({number, 1}, released);
      blocks_.Remove({number, 1}, ~Version{0});
    }
    attachment_bytes_ -= attachment.size;
    entry = attachments_.erase(entry);
  }
  return released;
}

}  // namespace wutong::wal
