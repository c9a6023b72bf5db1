#include "cluster/map/usable_bytes.h"

#include <algorithm>
#include <numeric>

namespace wutong::cluster {

int64_t ComputeUsableBytes(std::vector<int64_t> domain_bytes, uint32_t replica_count) {
  std::erase(domain_bytes, 0);
  std::ranges::sort(domain_bytes);
  int64_t total_bytes = std::reduce(domain_bytes.begin(), domain_bytes.end());
  int64_t copy_count = std::min<int64_t>(replica_count, domain_bytes.size());
  for (; copy_count > 1 && domain_bytes.back() * copy_count > total_bytes; --copy_count) {
    total_bytes -= domain_bytes.back();
    domain_bytes.pop_back();
  }
  return copy_count == 0 ? 0 : total_bytes / copy_count;
}

}  // namespace wutong::cluster
