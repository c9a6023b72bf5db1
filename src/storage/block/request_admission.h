// Bounds the requests that peers have in progress on a disk. The server refuses the excess with
// kBusy, and a refused client reduces its writes to that disk.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>

#include "cluster/membership.h"

namespace wutong::block {

// Each has its own limit, so that a slow disk delays no other, and file data delays no log.
struct RequestClass {
  cluster::DiskId disk{};
  bool is_file_data = false;

  friend auto operator<=>(const RequestClass&, const RequestClass&) = default;
};

// The server's side.
class RequestAdmission {
  struct Account {
    size_t byte_count = 0;
    boost::unordered_flat_map<NodeId, uint32_t> request_counts;  // By sender; none is 0.
  };

 public:
  static constexpr uint32_t kFeatureLevel = 4;
  // What a request costs beside its data.
  static constexpr size_t kOverheadBytes = 4 * kKiB;

  struct Releaser {
    void operator()(Account* account) const;
    NodeId sender = 0;
    size_t byte_count = 0;
  };
  // Must not outlive its RequestAdmission.
  using Permit = std::unique_ptr<Account, Releaser>;

  RequestAdmission(cluster::Membership& membership, size_t max_bytes);

  // Fails with kBusy if the class has `max_bytes` in progress. For a sender that has no request in
  // the class, the limit is twice that, so that a few senders cannot exclude the others. This
  // node's own requests are within its memory budget, and are not counted.
  Result<Permit> Admit(NodeId sender, RequestClass request_class, size_t data_size);

 private:
  cluster::Membership& membership_;
  size_t max_bytes_;
  int64_t& refusal_count_;
  std::map<RequestClass, Account> accounts_;
};

// The client's side: its writes to a class that has refused one. They start in order, and their
// number in flight halves at each refusal.
class WriteWindow {
 public:
  struct Releaser {
    void operator()(WriteWindow* window) const;
  };
  using Permit = std::unique_ptr<WriteWindow, Releaser>;

  Task<Permit> Acquire();
  // The write must still have its permit.
  void RecordResponse(bool is_refused);

 private:
  size_t write_count_ = 0;
  double max_write_count_ = 1;
  Semaphore turn_;
  Condition write_ended_;
};

}  // namespace wutong::block
