#include "fuse/policy/kernel_inode.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/safety_rules.h"

namespace wutong::fuse {
namespace {

constexpr size_t kMaxEarlierSizeCount = 16;
constexpr uint32_t kReadersPerExitCheck = 256;

}  // namespace

KernelInode::KernelInode(FuseNodeId node, bool exists_in_kernel)
    : node_(node),
      copy_(exists_in_kernel ? CopyState::kUnrecorded : CopyState::kAbsent),
      pages_(exists_in_kernel ? PageState::kCached : PageState::kNone) {
  if (exists_in_kernel) min_size_ = 0;
}

// The kernel checks a caller under the inode's lock, and so after the previous holder's request.
std::optional<fs::Permissions> KernelInode::GetCheckedPermissions(bool holds_inode_lock) {
  if (copy_ != CopyState::kKnown || HasOtherCall(Effect::kChangesAttributes, nullptr) ||
      (holds_inode_lock && std::exchange(has_new_permissions_, false))) {
    return std::nullopt;
  }
  return fs::GetPermissions(attributes_);
}

bool KernelInode::IsCurrent(const fs::Attributes& attributes, ReplyKind kind,
                            const Call& call) const {
  if (copy_ == CopyState::kAbsent || !IsRuleEnabled("synchronization")) return true;
  if (kind != ReplyKind::kChange &&
      (copy_ != CopyState::kKnown || !HasSamePermissions(attributes) ||
       HasOtherCall(Effect::kChangesAttributes, &call))) {
    return false;
  }
  // A caller that applies a new size truncates the pages without a lock, even those of a later
  // open.
  if (!open_) return HasSameSize(attributes);
  // Writers are ordered by the inode's kernel lock.
  return HasSameSize(attributes) && page_drop_count_ == 0 &&
         (open_->readable_handle_count == 0 || !HasOtherCall(Effect::kChangesSize, &call));
}

void KernelInode::RecordReply(const fs::Attributes& attributes, ReplyKind kind,
                              const CallPointer& call, bool has_timeout) {
  Effect effect = kind == ReplyKind::kChange ? Effect::kRestoresCopy : Effect::kNone;
  if (copy_ == CopyState::kAbsent) {
    effect = Effect::kRestoresCopy;
  } else {
    if (!HasSameSize(attributes)) ForgetSize(attributes.status.size);
    if (S_ISREG(attributes.status.mode) &&
        (min_size_ || HasOtherCall(Effect::kChangesSize, call.get()))) {
      effect = Effect::kChangesSize;
    }
    if (!HasSamePermissions(attributes)) effect = Effect::kChangesAttributes;
  }
  if (copy_ == CopyState::kUnrecorded) has_new_permissions_ = true;
  if (copy_ == CopyState::kAbsent || copy_ == CopyState::kUnrecorded) copy_ = CopyState::kKnown;
  attributes_ = attributes;
  may_be_created_ |= has_timeout && kind != ReplyKind::kGetAttributes;
  if (effect != Effect::kNone || has_timeout || kind == ReplyKind::kLookup) {
    RecordCall(call, effect, has_timeout);
  }
}

CallList KernelInode::ListCallsWithTimeout() const {
  CallList calls;
  for (const RecordedCall& recorded : calls_) {
    if (recorded.has_timeout && !recorded.call->IsApplied()) calls.push_back(recorded.call);
  }
  return calls;
}

bool KernelInode::RecordInvalidation(bool exists_in_kernel) {
  const bool is_effective = exists_in_kernel ||
                            (!may_be_created_ && ListCallsWithTimeout().empty()) ||
                            !IsRuleEnabled("retry_overtaking_invalidation");
  if (copy_ == CopyState::kKnown &&
      (!is_effective || HasOtherCall(Effect::kChangesAttributes, nullptr))) {
    copy_ = CopyState::kUnknown;
  }
  if (!is_effective) return false;
  may_be_created_ = false;
  for (RecordedCall& recorded : calls_) recorded.has_timeout = false;
  return true;
}

// A thread applies its replies in order, so its latest call stands for the earlier ones.
void KernelInode::RecordCall(const CallPointer& call, Effect effect, bool has_timeout) {
  RecordedCall latest{call, effect, has_timeout};
  const auto is_superseded = [&latest](const RecordedCall& recorded) {
    if (recorded.call->IsApplied()) return true;
    if (recorded.call->thread_id != latest.call->thread_id) return false;
    latest.effect = std::max(latest.effect, recorded.effect);
    latest.has_timeout |= recorded.has_timeout;
    return true;
  };
  calls_.erase(std::remove_if(calls_.begin(), calls_.end(), is_superseded), calls_.end());
  calls_.push_back(std::move(latest));
}

void KernelInode::RecordGrowth(uint64_t size) {
  RecordLockedResize(size);
  attributes_.status.size = std::max(attributes_.status.size, size);
}

void KernelInode::RecordTruncation(uint64_t size) {
  RecordLockedResize(size);
  if (min_size_) ForgetSize(size);
  attributes_.status.size = size;
}

// The caller holds the inode's kernel lock, so the next holder reads the size after this reply.
void KernelInode::RecordLockedResize(uint64_t size) {
  if (min_size_) {
    AddEarlierSize(attributes_.status.size);
    AddEarlierSize(size);
  } else if (open_) {
    open_->earlier_sizes.clear();
  }
}

void KernelInode::AddEarlierSize(uint64_t size) {
  if (open_ && open_->earlier_sizes.size() < kMaxEarlierSizeCount &&
      std::ranges::count(open_->earlier_sizes, size) == 0) {
    open_->earlier_sizes.push_back(size);
  }
}

bool KernelInode::MayHaveSeenSize(uint64_t size) const {
  return !open_ || size == attributes_.status.size ||
         open_->earlier_sizes.size() == kMaxEarlierSizeCount ||
         std::ranges::count(open_->earlier_sizes, size) > 0;
}

std::optional<ThreadId> KernelInode::ExchangeFailedWriter(std::optional<ThreadId> thread_id) {
  return open_ ? std::exchange(open_->failed_writer, thread_id) : std::nullopt;
}

void KernelInode::ApplyDeferredUnlinks(size_t count) {
  CHECK(count <= deferred_unlinks_.size());
  uint32_t& link_count = attributes_.status.link_count;
  link_count -= std::min<size_t>(link_count, count);
  deferred_unlinks_.erase(deferred_unlinks_.begin(), deferred_unlinks_.begin() + count);
}

void KernelInode::RecordUnlink(const CallPointer& call) {
  deferred_unlinks_.push_back(call);
  if (copy_ != CopyState::kSynchronizing) ApplyDeferredUnlinks(deferred_unlinks_.size());
  RecordCall(call, Effect::kChangesAttributes);
}

void KernelInode::ForgetSize(uint64_t min_size) {
  AddEarlierSize(attributes_.status.size);
  AddEarlierSize(min_size);
  min_size_ = std::min(GetMinimumSize(), min_size);
}

void KernelInode::LowerSize(const fs::Attributes& attributes) {
  ExpectNewSize(attributes.status.size);
  attributes_.status.size = attributes.status.size;
  attributes_.status.allocated_bytes = attributes.status.allocated_bytes;
  attributes_.status.modify_time = attributes.status.modify_time;
  attributes_.status.change_time = attributes.status.change_time;
}

void KernelInode::ExpectNewSize(uint64_t size) {
  ForgetSize(size);
  if (!open_) return;
  const auto [smallest, largest] = open_->synchronized_sizes.value_or(std::pair(size, size));
  open_->synchronized_sizes = {std::min(smallest, size), std::max(largest, size)};
  open_->synchronized_threads.clear();
}

void KernelInode::ForgetContents() {
  ForgetSize(0);
  RecordCachedPages();
  page_version_.reset();
}

CallList KernelInode::ListCalls(Effect min_effect) const {
  CallList calls;
  for (const auto& [call, effect, has_timeout] : calls_) {
    if (effect >= min_effect && !call->IsApplied()) calls.push_back(call);
  }
  return calls;
}

bool KernelInode::AddHandle(HandleMode mode, uint64_t data_version) {
  // The pages of an open file are dropped whenever they become outdated.
  bool keeps_pages = true;
  if (!open_) {
    open_ = std::make_unique<OpenState>();
    keeps_pages = !HasCachedPages() || (page_version_ == data_version && !mode.is_writable) ||
                  !IsRuleEnabled("keep_cache");
    page_version_ = data_version;
    open_->has_unknown_readers = copy_ == CopyState::kUnrecorded;
    if (pages_ == PageState::kDropped) pages_ = PageState::kNone;
  }
  ++open_->handle_count;
  open_->readable_handle_count += mode.is_readable;
  return keeps_pages;
}

void KernelInode::RemoveHandle(HandleMode mode) {
  CHECK(open_ && (!mode.is_readable || open_->readable_handle_count > 0));
  open_->readable_handle_count -= mode.is_readable;
  if (--open_->handle_count == 0) open_.reset();
}

bool KernelInode::TakeUnknownReaders() {
  return open_ && std::exchange(open_->has_unknown_readers, false) &&
         IsRuleEnabled("unknown_readers");
}

bool KernelInode::RecordReader(ThreadId thread_id) {
  return open_ && open_->readers.insert(thread_id).second &&
         ++open_->added_reader_count % kReadersPerExitCheck == 0;
}

void KernelInode::RemoveReader(ThreadId thread_id) {
  if (open_) open_->readers.erase(thread_id);
}

std::vector<ThreadId> KernelInode::ListReaders() const {
  if (!open_ || !IsRuleEnabled("stale_padding")) return {};
  return {open_->readers.begin(), open_->readers.end()};
}

void KernelInode::BeginPageDrop(bool includes_all_pages) {
  ++page_drop_count_;
  if (includes_all_pages && HasCachedPages()) pages_ = PageState::kDropped;
}

void KernelInode::EndPageDrop(bool includes_all_pages) {
  CHECK(page_drop_count_ > 0);
  --page_drop_count_;
  if (includes_all_pages && open_) open_->has_dropped_pages = true;
}

void KernelInode::RecordLockedWrite() {
  if (open_ && copy_ != CopyState::kSynchronizing && !HasSizeRefresh()) {
    open_->synchronized_sizes.reset();
  }
}

// A new size zeroes the rest of its page. The kernel serializes these writes, so only the first
// that arrives after a synchronization can have been copied before it.
size_t KernelInode::CountIntactBytes(ThreadId thread_id, uint64_t offset, std::string_view data) {
  const auto sizes = open_->synchronized_sizes;
  RecordLockedWrite();
  if (!sizes || std::ranges::count(open_->synchronized_threads, thread_id) > 0) {
    return data.size();
  }
  const auto [smallest, largest] = *sizes;
  for (uint64_t begin = std::max(offset, smallest); begin < offset + data.size();) {
    const uint64_t page_offset = begin - (begin % Buffer::kPageSize);
    if (largest <= page_offset) break;
    const uint64_t end = std::min(offset + data.size(), page_offset + Buffer::kPageSize);
    // The sum is `begin` if all bytes are zeros.
    const uint64_t zero_offset =
        begin + (data.substr(begin - offset, end - begin).find_last_not_of('\0') + 1);
    if (zero_offset < end && zero_offset <= std::max(begin, largest)) return zero_offset - offset;
    begin = end;
  }
  return data.size();
}

void KernelInode::RecordSynchronizedThread(ThreadId thread_id) {
  constexpr size_t kMaxThreadCount = 64;
  if (!open_ || !open_->synchronized_sizes || thread_id == ThreadId::kInvisible) return;
  std::vector<ThreadId>& threads = open_->synchronized_threads;
  std::erase(threads, thread_id);
  if (threads.size() == kMaxThreadCount) threads.erase(threads.begin());
  threads.push_back(thread_id);
}

bool KernelInode::TakePageDropFlag() {
  return std::exchange(open_->has_dropped_pages, false) || page_drop_count_ > 0;
}

void KernelInode::BeginSizeRefresh() {
  ++size_refresh_count_;
  ExpectNewSize(attributes_.status.size);
  BeginPageDrop(/*includes_all_pages=*/false);
}

void KernelInode::EndSizeRefresh() {
  CHECK(size_refresh_count_ > 0);
  --size_refresh_count_;
  EndPageDrop(/*includes_all_pages=*/true);
}

void KernelInode::BeginSynchronization(const fs::Attributes& attributes) {
  if (!HasSameSize(attributes)) ExpectNewSize(attributes.status.size);
  has_new_permissions_ |= copy_ != CopyState::kKnown || !HasSamePermissions(attributes);
  copy_ = CopyState::kSynchronizing;
  attributes_ = attributes;
}

std::vector<ThreadId> KernelInode::TakeReaders() {
  if (!open_ || pages_ == PageState::kNone || !min_size_) return {};
  if (pages_ == PageState::kDropped) pages_ = PageState::kNone;
  return ListReaders();
}

bool KernelInode::MatchesCopy(const fs::InodeStatus& copy) const {
  fs::Attributes attributes = attributes_;
  attributes.status = copy;
  return HasSamePermissions(attributes) &&
         (!S_ISREG(copy.mode) || copy.size == attributes_.status.size);
}

void KernelInode::EndSynchronization(ThreadId thread_id) {
  CHECK(copy_ == CopyState::kSynchronizing);
  copy_ = CopyState::kKnown;
  if (open_ && min_size_) {
    open_->has_dropped_pages = true;
    RecordSynchronizedThread(thread_id);
  }
  min_size_.reset();
}

bool KernelInode::HasOtherCall(Effect min_effect, const Call* own_call) const {
  return std::ranges::any_of(calls_, [=](const RecordedCall& recorded) {
    return recorded.effect >= min_effect && recorded.call.get() != own_call &&
           !recorded.call->IsApplied();
  });
}

// link(2) refuses a file whose link count in the kernel is 0.
bool KernelInode::HasSamePermissions(const fs::Attributes& attributes) const {
  return fs::GetPermissions(attributes) == fs::GetPermissions(attributes_) &&
         (S_ISDIR(attributes.status.mode) ||
          attributes.status.link_count == attributes_.status.link_count);
}

bool KernelInode::HasSameSize(const fs::Attributes& attributes) const {
  return !S_ISREG(attributes.status.mode) ||
         (!min_size_ && attributes.status.size == attributes_.status.size);
}

}  // namespace wutong::fuse
