#include "lock/client_sessions.h"

namespace wutong::lock {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 2s;
// One failure may be due to a pause of this node, or to a connection reset.
constexpr int kFailuresBeforeReport = 3;
// At this size, the client's further calls wait. It limits their own size.
constexpr size_t kMaxBacklogSize = kMiB;

}  // namespace

ClientSessions::ClientSessions(cluster::Membership& membership, Handler& handler,
                               size_t max_page_count)
    : membership_(membership),
      handler_(handler),
      max_page_count_(max_page_count),
      pages_(max_page_count) {
  membership_.Serve<StreamToClient::IncomingRequest>([this](rpc::CallHeader header, auto request) {
    return HandleExchange(header, std::move(request));
  });
}

rpc::ResponseTask<StreamToClient::IncomingRequest> ClientSessions::HandleExchange(
    rpc::CallHeader header, StreamToClient::IncomingRequest request) {
  const auto* session = FindOrOpenSession(header.sender);
  while (session != nullptr && (*session)->backlog_size >= kMaxBacklogSize &&
         IsRuleEnabled("lock_backlog_is_bounded")) {
    const std::shared_ptr<Session> full_session = *session;
    co_await full_session->backlog_drained.Wait();
    session = FindOrOpenSession(header.sender);
  }
  if (session == nullptr) {
    co_return MakeError(ErrorCode::kFenced, "incarnation {} is fenced", header.sender);
  }
  co_return co_await (*session)->stream->HandleExchange(std::move(request));
}

const std::shared_ptr<ClientSessions::Session>* ClientSessions::FindOrOpenSession(
    Incarnation client) {
  if (const auto entry = sessions_.find(client); entry != sessions_.end()) return &entry->second;
  const cluster::ClusterMap& map = membership_.GetMap();
  if (!map.IsLive(client)) return nullptr;
  // A client that is paused must not block the scans of the others.
  auto session = std::make_shared<Session>(max_page_count_ / 2);
  session->client = client;
  session->node = map.incarnations.at(client).node;
  // A stream delivers nothing once it is closed, which precedes the destruction of its session.
  session->stream = std::make_shared<StreamToClient>(
      membership_, session->node, [this, &session = *session](ClientMessage&& message) {
        ReceiveMessage(session, std::move(message));
      });
  return &sessions_.emplace(client, std::move(session)).first->second;
}

void ClientSessions::Send(Incarnation client, MasterMessage message, Urgency urgency) {
  if (const auto* session = FindOrOpenSession(client)) {
    (*session)->stream->Send(std::move(message), urgency);
  }
}

Task<ClientSessions::PagePermit> ClientSessions::AcquirePagePermit(Incarnation client) {
  PagePermit permit;
  if (const auto* session = FindOrOpenSession(client)) {
    permit.session = *session;
    permit.client_permit = co_await permit.session->pages.Acquire();
    permit.master_permit = co_await pages_.Acquire();
  }
  co_return permit;
}

void ClientSessions::CloseFencedSessions() {
  boost::unordered::erase_if(sessions_, [this](const auto& entry) {
    if (membership_.GetMap().IsLive(entry.first)) return false;
    entry.second->is_closed = true;
    entry.second->stream->Close();
    entry.second->backlog_drained.NotifyAll();
    return true;
  });
}

void ClientSessions::ReceiveMessage(Session& session, ClientMessage&& message) {
  session.has_any_message = session.has_recent_message = true;
  if (session.is_blocked) {
    session.backlog_size += message.GetSizeBound();
    return session.backlog.push_back(std::move(message));
  }
  if (std::optional<Task<>> task = DispatchMessage(session.client, message)) {
    session.is_blocked = true;
    membership_.GetScope().Spawn(DrainBacklog(sessions_.at(session.client), *std::move(task)));
  }
}

std::optional<Task<>> ClientSessions::DispatchMessage(Incarnation client, ClientMessage& message) {
  // A message that travels on a response may be ahead of this node's map.
  if (message.primary_epoch > membership_.GetMap().epoch) {
    return DispatchAfterEpoch(client, std::move(message));
  }
  return handler_.HandleMessage(client, message);
}

Task<> ClientSessions::DispatchAfterEpoch(Incarnation client, ClientMessage message) {
  co_await membership_.WaitForEpoch(message.primary_epoch);
  if (!membership_.GetMap().IsLive(client)) co_return;
  if (std::optional<Task<>> task = handler_.HandleMessage(client, message)) co_await *task;
}

Task<> ClientSessions::DrainBacklog(std::shared_ptr<Session> session, Task<> blocking_task) {
  co_await blocking_task;
  while (!session->backlog.empty()) {
    for (ClientMessage& message : std::exchange(session->backlog, {})) {
      if (session->is_closed) co_return;
      session->backlog_size -= message.GetSizeBound();
      if (session->backlog_size < kMaxBacklogSize) session->backlog_drained.NotifyAll();
      if (std::optional<Task<>> task = DispatchMessage(session->client, message)) co_await *task;
    }
  }
  session->is_blocked = false;
}

void ClientSessions::MonitorClient(Incarnation client) {
  if (client == membership_.GetIncarnation()) return;
  const auto* session = FindOrOpenSession(client);
  if (session != nullptr && !std::exchange((*session)->is_monitored, true)) {
    membership_.GetScope().Spawn(RunMonitor(*session));
  }
}

// A client that is slow because it waits for a stalled group answers probes, and is not reported.
Task<> ClientSessions::RunMonitor(std::shared_ptr<Session> session) {
  int failure_count = 0;
  while (true) {
    session->has_recent_message = false;
    co_await Sleep(kProbeInterval);
    if (session->is_closed || !handler_.IsAwaiting(session->client)) break;
    // A node that is still starting has no handler, and a failed call would count against it.
    if (session->has_recent_message || !session->has_any_message) {
      failure_count = 0;
      continue;
    }
    const bool had_lease = membership_.HasLease();
    const auto response =
        co_await membership_.Call(session->node, ProbeRequest{}, {.timeout = kProbeTimeout});
    // Without a lease, this node is probably the one that is cut off.
    failure_count = !response && had_lease && membership_.HasLease() ? failure_count + 1 : 0;
    if (failure_count >= kFailuresBeforeReport && !session->is_closed) {
      Log(LogLevel::kWarning, "node {} has not answered {} lock probes", session->node,
          failure_count);
      membership_.ReportUnresponsivePeer(session->node);
    }
  }
  session->is_monitored = false;
}

}  // namespace wutong::lock
