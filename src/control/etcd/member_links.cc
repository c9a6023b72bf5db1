#include "etcd/member_links.h"

#include <algorithm>

namespace wutong::etcd {

std::optional<host::SocketAddress> FindVoterBehindBrokenLink(
    const TlsFiles& tls_files, EtcdClient& own_member, const host::SocketAddress& self,
    const std::vector<EtcdMember>& members) {
  const auto is_candidate = [&self](const EtcdMember& member) {
    return !member.is_learner && member.controller < self;
  };
  if (std::ranges::none_of(members, is_candidate)) return std::nullopt;
  const Result<std::set<std::string>> own_peers = own_member.ListConnectedPeers();
  if (!own_peers) return std::nullopt;
  for (const EtcdMember& voter : members) {
    if (!is_candidate(voter) || own_peers->contains(voter.id)) continue;
    for (const EtcdMember& peer : members) {
      if (!own_peers->contains(peer.id)) continue;
      const auto ids = EtcdClient(tls_files, {peer.controller}).ListConnectedPeers();
      if (ids && ids->contains(voter.id)) return voter.controller;
    }
  }
  return std::nullopt;
}

}  // namespace wutong::etcd
