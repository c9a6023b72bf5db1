// Passes a directory's quota on to its entries. The directory stays marked until that is done, so
// the work survives any crash, and each step may be repeated, also by two nodes at once.
#pragma once

#include "cluster/membership.h"
#include "fs/file_system.h"

namespace wutong::fs {

struct Session;

// Has the receiver bring the tags of `directories` and of their entries up to date, in the
// background. It may ignore the request.
struct RetagDirectoriesRequest {
  static constexpr rpc::MethodId kMethod = 106;
  using Response = rpc::EmptyResponse;
  std::vector<InodeNumber> directories;
};

void ServeRetagging(Session& session);

// Sends each of `directories` to the primary of its group, which spreads a tree over the cluster.
Task<> RequestRetagging(cluster::Membership& membership, std::vector<InodeNumber> directories);

}  // namespace wutong::fs
