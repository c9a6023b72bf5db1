#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "cluster/map/keyring.h"
#include "rpc/rpc_endpoint.h"
#include "runtime/backoff.h"
#include "runtime/sync.h"

namespace wutong::cluster {

// Finds the active controller and calls it. A standby fails every call with kUnavailable.
class ControllerLink {
 public:
  // `keyring` must outlive this object.
  ControllerLink(rpc::RpcEndpoint& rpc, const std::vector<Address>& addresses,
                 const LocalKeyring* keyring = nullptr)
      : rpc_(rpc), keyring_(keyring), addresses_(addresses.begin(), addresses.end()) {}

  // For a controller that the caller of the constructor did not know.
  void AddController(const Address& address) {
    if (std::ranges::count(addresses_, address) == 0) addresses_.push_back(address);
  }
  // A registered controller can become active before the map lists it.
  void AddRegisteredControllers() {
    if (keyring_ == nullptr) return;
    for (const auto& [name, record] : keyring_->GetKeyring().records) {
      if (record.is_controller && !record.address.empty()) AddController(record.address);
    }
    if (const std::optional<Address> address = keyring_->FindMovedController())
      AddController(*address);
  }

  // Whether `result` comes from an active controller.
  template <typename T>
  static bool IsDecision(const Result<T>& result) {
    return result || (result.error().code != ErrorCode::kUnavailable &&
                      result.error().code != ErrorCode::kTimeout);
  }

  size_t GetControllerCount() const { return addresses_.size(); }
  const Address& GetAddress(size_t index) const { return addresses_[index]; }
  // The controller that answered last.
  size_t GetActiveIndex() const { return active_index_; }
  Task<> WaitForActiveChange() { co_await active_changed_.Wait(); }

  template <typename Request>
  rpc::ResponseTask<Request> CallOnce(size_t index, rpc::CallHeader header, Request request,
                                      Duration timeout,
                                      rpc::Channel channel = rpc::Channel::kControl) {
    auto result =
        co_await rpc_.Call(addresses_[index], header, std::move(request), {channel, timeout});
    if (result && std::exchange(active_index_, index) != index) active_changed_.NotifyAll();
    co_return result;
  }

  // Retries until a controller decides. The request may be delivered several times, and late.
  template <typename Request>
  rpc::ResponseTask<Request> Call(rpc::CallHeader header, Request request) {
    std::optional<Result<typename Request::Response>> decision;
    Condition progressed;
    EventLoop& loop = co_await GetCurrentLoop();
    TaskScope attempts(loop);
    const size_t first_index = active_index_;
    attempts.Spawn(CallUntilDecided(first_index, header, request, decision, progressed));
    if (!decision) co_await progressed.WaitUntil(loop.GetTime() + kHedgeDelay);
    for (size_t index = 0; !decision; ++index) {
      while (!decision && index == addresses_.size()) co_await progressed.Wait();
      if (decision || index == first_index) continue;
      attempts.Spawn(CallUntilDecided(index, header, request, decision, progressed));
    }
    co_return std::move(*decision);
  }

 private:
  static constexpr Duration kHedgeDelay = 300ms;
  static constexpr Duration kAttemptTimeout = 10s;
  static constexpr Duration kRetryInterval = 200ms;

  template <typename Request>
  Task<> CallUntilDecided(size_t index, rpc::CallHeader header, const Request& request,
                          std::optional<Result<typename Request::Response>>& decision,
                          Condition& progressed) {
    EventLoop& loop = co_await GetCurrentLoop();
    for (Backoff backoff(kRetryInterval); !decision;) {
      auto result = co_await CallOnce(index, header, request, kAttemptTimeout);
      if (IsDecision(result) && !decision) decision.emplace(std::move(result));
      if (!decision) AddRegisteredControllers();
      progressed.NotifyAll();
      if (!decision) co_await active_changed_.WaitUntil(loop.GetTime() + backoff.TakeDelay(loop));
    }
  }

  rpc::RpcEndpoint& rpc_;
  const LocalKeyring* keyring_;
  std::deque<Address> addresses_;  // Calls in progress refer to the elements.
  size_t active_index_ = 0;
  Condition active_changed_;
};

}  // namespace wutong::cluster
