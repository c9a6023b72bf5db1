// Two members whose link is broken both vote through a third, but cannot elect one another. So they
// count as one voter for the question whether the third may stop.
#pragma once

#include <optional>
#include <vector>

#include "etcd/etcd_client.h"

namespace wutong::etcd {

// Returns a voter that sorts before `self`, and to which only other members have a connection. So
// just one end of a broken link finds it, and a member that is down is no result. Blocks.
std::optional<host::SocketAddress> FindVoterBehindBrokenLink(
    const TlsFiles& tls_files, EtcdClient& own_member, const host::SocketAddress& self,
    const std::vector<EtcdMember>& members);

}  // namespace wutong::etcd
