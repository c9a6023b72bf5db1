#pragma once

#include "fuse/handler_context.h"

namespace wutong::fuse {

// A rename or rmdir changes whichever inodes have its names, but the kernel applies the reply to
// the directories that it has looked up. If they differ, this has the kernel repeat the call. The
// kernel does so only once. In that retry, the change fails if it would make the kernel treat an
// existing directory as removed while a process uses it, and otherwise waits until no moved entry
// has a timeout. The first cannot happen to a private alias; see LookupPolicy.
class ExpectedDirectories {
 public:
  ExpectedDirectories(HandlerContext& context, Request& request)
      : context_(context),
        request_(request),
        may_retry_(context.policy.lookups.CanRetry(request.call->thread_id)) {}

  // `nodes` are the directories that the caller may have found at `key`. Call these before
  // suspending.
  void ExpectRemoval(const EntryKey& key, const NodeIdTable::NodeList& nodes);
  void ExpectSource(const EntryKey& key, const NodeIdTable::NodeList& nodes);
  void ExpectExchangedTarget(const EntryKey& key, const NodeIdTable::NodeList& nodes);

  // Like RunWithPrivileges.
  template <typename Operation>
  std::invoke_result_t<Operation> RunChange(Operation operation) {
    for (;;) {
      auto result = co_await RunWithPrivileges(context_, request_, operation);
      if (result) RetireUnusedNodes();
      if (result || !IsMismatch(result.error())) co_return result;
      CO_TRY(co_await ResolveMismatch());
    }
  }

 private:
  // Returns the inode that `key` must have, if any.
  std::optional<fs::InodeNumber> PrepareMove(const EntryKey& key,
                                             const NodeIdTable::NodeList& nodes);
  bool IsMismatch(const Error& error) const;
  // Returns the error of the request, or succeeds once an expectation is no longer needed.
  Task<Result<>> ResolveMismatch();
  // Fails with EBUSY if a process uses `node`. Otherwise none can start to until this object ends.
  Task<Result<>> ExcludeUsers(FuseNodeId node);
  void RetireUnusedNodes();

  HandlerContext& context_;
  Request& request_;
  bool may_retry_;
  bool is_exchange_ = false;
  EntryList moved_entries_;
  NodeIdTable::NodeList removed_nodes_;  // Those of `expected_removals`.
  std::vector<std::pair<InodePointer, Semaphore::Permit>> unused_records_;
  std::vector<std::shared_ptr<void>> grant_suspensions_;
};

}  // namespace wutong::fuse
