#pragma once

#include <functional>

#include "security/key_files.h"
#include "security/messages.h"

namespace wutong::security {

struct KeyServiceOptions {
  std::string name;
  bool is_controller = false;
  bool is_ephemeral = false;
  KeyFiles files;
  std::function<std::vector<Address>()> list_controllers;
  // Whether the node is a member, and so receives the keyring with the map. An ephemeral node also
  // needs a lease for that, because no controller tells a deleted node of its fence.
  std::function<bool()> is_member;
  // Gets the controllers' etcd keys after each change of the keyring.
  std::function<void(std::set<std::string>)> on_etcd_keys;
  // Called if, before the node's first join, every other controller refuses its key or its wire
  // versions. Also called if the controllers have removed or deleted this node.
  std::function<void(Error)> on_refusal;
};

// Keeps a running node's KeyStore current and stored. On a controller, it also serves the requests
// of messages.h.
class KeyService {
 public:
  // The references must outlive this object.
  KeyService(EventLoop& loop, Network& network, rpc::RpcEndpoint& rpc, KeyStore& keys,
             KeyServiceOptions options);

 private:
  void ServeRequests();
  Task<Result<cluster::Keyring>> ForwardRegistration(cluster::KeyRegistration registration,
                                                     uint32_t min_feature_level = 0);
  Task<Result<cluster::Keyring>> ForwardEphemeralRegistration(
      cluster::KeyRegistration registration);
  Task<> ReportEtcdKeys();
  Task<> SaveChanges();
  Task<> PollControllers();
  Task<> CollectReportedKeys();
  Task<Result<>> FetchKeyring(Address controller, uint64_t known_version);
  Task<Result<>> ExchangeKeys(Address controller, SharedKey shared_key);

  Network& network_;
  rpc::RpcEndpoint& rpc_;
  KeyStore& keys_;
  const KeyServiceOptions options_;
  const cluster::KeyRecord own_record_;
  uint32_t queried_feature_level_ = 0;  // The cluster has at least this one.
  std::vector<std::shared_ptr<void>> registrations_;
  TaskScope scope_;
};

}  // namespace wutong::security
