#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "lock/lock_messages.h"

namespace wutong::lock {

// A lock master's streams to its live clients.
class ClientSessions {
  struct Session;

 public:
  // Counts one page of a scan against the limits of its client and of the master.
  struct PagePermit {
    std::shared_ptr<Session> session;  // Null if the client was not live.
    Semaphore::Permit client_permit{nullptr, {}};
    Semaphore::Permit master_permit{nullptr, {}};
  };

  class Handler {
   public:
    virtual ~Handler() = default;
    // The client's next message is not handled until the returned task, if any, has completed.
    virtual std::optional<Task<>> HandleMessage(Incarnation client, ClientMessage& message) = 0;
    // Whether the master waits for a release, a collect or a report from `client`.
    virtual bool IsAwaiting(Incarnation client) const = 0;
  };

  // `max_page_count` is as in LockMasterOptions.
  ClientSessions(cluster::Membership& membership, Handler& handler, size_t max_page_count);

  // These do nothing if `client` is not live.
  void Send(Incarnation client, MasterMessage message, Urgency urgency);
  // Probes `client` for as long as Handler::IsAwaiting, and reports it if it stops answering.
  void MonitorClient(Incarnation client);
  // Waits until the limits on pages allow another for `client`.
  Task<PagePermit> AcquirePagePermit(Incarnation client);

  // Closes the sessions of incarnations that are not live.
  void CloseFencedSessions();

 private:
  struct Session {
    explicit Session(size_t max_page_count) : pages(max_page_count) {}

    Semaphore pages;
    Incarnation client = 0;
    NodeId node = 0;
    std::shared_ptr<StreamToClient> stream;
    std::vector<ClientMessage> backlog;  // Arrived while `is_blocked`.
    size_t backlog_size = 0;  // In bytes, with the messages that DrainBacklog has yet to dispatch.
    Condition backlog_drained;
    bool is_blocked = false;
    bool is_closed = false;
    bool is_monitored = false;
    bool has_any_message = false;
    bool has_recent_message = false;
  };

  const std::shared_ptr<Session>* FindOrOpenSession(Incarnation client);
  rpc::ResponseTask<StreamToClient::IncomingRequest> HandleExchange(
      rpc::CallHeader header, StreamToClient::IncomingRequest request);
  void ReceiveMessage(Session& session, ClientMessage&& message);
  std::optional<Task<>> DispatchMessage(Incarnation client, ClientMessage& message);
  Task<> DispatchAfterEpoch(Incarnation client, ClientMessage message);
  Task<> DrainBacklog(std::shared_ptr<Session> session, Task<> blocking_task);
  Task<> RunMonitor(std::shared_ptr<Session> session);

  cluster::Membership& membership_;
  Handler& handler_;
  const size_t max_page_count_;
  Semaphore pages_;
  boost::unordered_flat_map<Incarnation, std::shared_ptr<Session>> sessions_;
};

}  // namespace wutong::lock
