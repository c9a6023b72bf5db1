#pragma once

#include <string>
#include <string_view>

#include "host/files.h"

namespace wutong::etcd {

struct TlsFiles {
  host::Path authority;
  host::Path certificate;
  host::Path private_key;
};

// Writes into `directory` the cluster's certificate authority, and a new certificate that is valid
// for `host` (an IP address) as a server and as a client. The authority's key is derived from
// `cluster_key`, so the holders of that key, and nobody else, trust each other without exchanging
// certificates. The certificates never expire, so no wall clock can stop the cluster.
Result<TlsFiles> WriteCertificates(std::string_view cluster_key, const std::string& host,
                                   const host::Path& directory);

}  // namespace wutong::etcd
