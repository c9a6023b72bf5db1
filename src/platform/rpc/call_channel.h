// The calling side of an endpoint.
#pragma once

#include <boost/intrusive/set.hpp>
#include <memory>

#include "rpc/dispatcher.h"
#include "rpc/wire_format.h"
#include "runtime/sync.h"

namespace wutong::rpc {

// A call that has no outcome yet. It lives in the caller's frame, so cancellation deregisters it.
struct PendingCall : boost::intrusive::set_base_hook<AutoUnlink> {
  PendingCall(RequestPrefix request_prefix, const Encoder& request_body)
      : prefix(request_prefix), body(request_body) {}

  RequestPrefix prefix;
  const Encoder& body;
  std::optional<Result<Decoder>> result;
  Condition completed;
};

// Carries calls to one destination, in the order of their ids, which must ascend.
class CallChannel {
 public:
  // Fails the pending calls with kUnavailable.
  virtual ~CallChannel();

  virtual void StartCall(PendingCall& call) = 0;

 protected:
  struct GetCallId {
    using type = uint64_t;
    uint64_t operator()(const PendingCall& call) const { return call.prefix.call_id; }
  };

  // Ignores a call that was cancelled or has timed out.
  void CompleteCall(uint64_t call_id, Result<Decoder> result);
  void FailCalls(const Error& error);

  boost::intrusive::set<PendingCall, boost::intrusive::constant_time_size<false>,
                        boost::intrusive::key_of_value<GetCallId>>
      calls_;
};

// Calls the endpoint's own handlers. As with a remote call, they never run on the caller's stack,
// where they could cancel it or change the state that it is iterating over.
class LocalChannel final : public CallChannel,
                           public ResponseSink,
                           public std::enable_shared_from_this<LocalChannel> {
 public:
  LocalChannel(EventLoop& loop, Dispatcher& dispatcher);

  void StartCall(PendingCall& call) override;
  void SendResponse(uint64_t call_id, const Result<Encoder>& response) override;

 private:
  Task<> DispatchCalls();

  Dispatcher& dispatcher_;
  uint64_t last_started_id_ = 0;
  Condition call_started_;
  TaskScope scope_;
};

}  // namespace wutong::rpc
