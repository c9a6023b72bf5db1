// The messages between lock clients and masters. All but the probe and the status query travel on a
// MessageStream, so each is delivered once and in order. Rights move as tokens: a grant names only
// rights that the master did not record for the client, and a release only rights that the client
// has received. Messages that cross in flight therefore concern disjoint rights.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/block.h"
#include "lock/lock_master.h"
#include "lock/message_stream.h"

namespace wutong::lock {

using RequestId = uint64_t;  // Unique per client; 0 is none.

struct HeldLock {
  BlockNumber name = 0;
  LockRights rights = 0;
};

// Answered by exactly one GrantMessage. With a `minimum` of 0 it never waits and revokes nothing.
struct AcquireMessage {
  RequestId id = 0;
  BlockNumber name = 0;
  LockRights minimum = 0;
  LockRights preferred = 0;
  LockRights fallback = 0;
};
// If the request still waits, it is answered with no rights.
struct CancelMessage {
  RequestId id = 0;
  BlockNumber name = 0;
};
// The master stages `block` before it handles the sender's next message.
struct StageMessage {
  Block block;
};
struct ReleaseMessage {
  static constexpr size_t kBaseFieldCount = 2;
  BlockNumber name = 0;
  LockRights rights = 0;
  std::optional<Block> attachment;  // For the next grant of S. The master may drop it.
  uint64_t min_refresh_size = 0;    // If `rights` has kRead. See LockClient::SetMinRefreshSize.
};
// See ReferenceRead.
struct ReadMessage {
  static constexpr size_t kBaseFieldCount = 3;
  RequestId id = 0;
  BlockNumber name = 0;
  bool acquires_if_absent = false;
  bool accepts_hint = false;
  BlockNumber hint = 0;
};
struct ScanMessage {
  RequestId id = 0;
  ScanRequest request;
  bool collects_from_holders = false;
  bool keeps_only_latest = false;  // The page has only its block with the highest version.
};
// Follows the StageMessages that answer a CollectMessage.
struct CollectedMessage {
  uint64_t round_id = 0;
};
struct ReportMessage {
  std::vector<HeldLock> locks;
  bool is_last = false;
};
// Like a block::RelayBlocksRequest. Answered by a RelayResultMessage, unless the master changes.
struct RelayMessage {
  static constexpr uint32_t kFeatureLevel = 4;
  std::vector<Block> blocks;
};

struct GrantMessage {
  static constexpr size_t kBaseFieldCount = 7;
  RequestId id = 0;
  BlockNumber name = 0;
  LockRights rights = 0;
  bool uses_fallback = false;
  uint8_t quiet_period_seconds = 0;
  std::optional<Block> block;  // Present if `rights` includes kIntentRead.
  std::optional<Error> error;
  std::optional<Block> attachment;  // From a ReleaseMessage.
};
struct RevokeMessage {
  static constexpr size_t kBaseFieldCount = 5;
  BlockNumber name = 0;
  LockRights rights = 0;
  LockRights requested = 0;  // 0 if no request waits.
  bool has_fallback = false;
  uint8_t quiet_period_seconds = 0;
  bool is_polled = false;  // See SharingPolicy::IsPolled.
};
// Answers a ScanMessage, or a ReadMessage with a page of one block.
struct ReadResultMessage {
  static constexpr size_t kBaseFieldCount = 4;
  RequestId id = 0;
  ScanPage page;
  bool grants_lock = false;  // Of kModeX.
  std::optional<Error> error;
  BlockNumber hint = 0;  // If nonzero, replaces `page`.
};
struct CollectMessage {
  uint64_t round_id = 0;
  BlockRange range;
};

// The client's report has not arrived. If it was sent through the controller, it is sent again.
struct RequestReportMessage {};
struct RelayResultMessage {
  std::vector<std::pair<BlockNumber, Version>> blocks;
  bool is_home = false;
};

using ClientBody =
    std::variant<AcquireMessage, CancelMessage, StageMessage, ReleaseMessage, ReadMessage,
                 ScanMessage, CollectedMessage, ReportMessage, RelayMessage>;
using MasterBody = std::variant<GrantMessage, RevokeMessage, ReadResultMessage, CollectMessage,
                                RequestReportMessage, RelayResultMessage>;

// Upper bounds on the encoded size.
size_t EstimateSize(const ScanPage& page);
size_t EstimateSize(const ClientBody& body);
size_t EstimateSize(const MasterBody& body);

// A receiver drops a message whose `primary_epoch` is not that of `group` in its own map.
template <typename Body, rpc::MethodId kExchangeMethod>
struct GroupMessage {
  static constexpr rpc::MethodId kMethod = kExchangeMethod;
  size_t GetSizeBound() const { return EstimateSize(body); }
  size_t GetAttachmentSize() const {
    return std::visit(
        [](const auto& message) -> size_t {
          if constexpr (requires { message.attachment; }) {
            if (message.attachment) return message.attachment->data.size();
          }
          return 0;
        },
        body);
  }
  void DropAttachment() {
    std::visit(
        [](auto& message) {
          if constexpr (requires { message.attachment; }) message.attachment.reset();
        },
        body);
  }

  GroupId group = 0;
  Epoch primary_epoch = 0;
  Body body;
};

using ClientMessage = GroupMessage<ClientBody, 40>;
using MasterMessage = GroupMessage<MasterBody, 41>;
using StreamToMaster = MessageStream<ClientMessage, MasterMessage>;
using StreamToClient = MessageStream<MasterMessage, ClientMessage>;

// From a master that has waited long for a client. Any response means "busy, but alive".
struct ProbeRequest {
  static constexpr rpc::MethodId kMethod = 42;
  using Response = rpc::EmptyResponse;
};

struct LockStatusRequest {
  static constexpr rpc::MethodId kMethod = 43;
  static constexpr size_t kBaseFieldCount = 1;
  using Response = LockStatus;
  BlockNumber name = 0;
  std::optional<uint64_t> refresh_size;  // See QueryLockStatus.
};

// Whether the master of `group` serves nothing until `incarnation` has reported or been replayed.
inline bool IsReportRequired(const cluster::GroupRecord& group,
                             const cluster::IncarnationRecord& incarnation) {
  return group.primary_epoch != group.creation_epoch &&
         incarnation.join_epoch < group.primary_epoch && !incarnation.IsReplayed();
}

}  // namespace wutong::lock
