#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "base/block.h"
#include "runtime/sync.h"

namespace wutong::lock {

// Lets the equal scan requests at a master share one scan, because hundreds of clients may scan one
// range at once. Each request gets the page of a scan that started after it was registered.
class SharedScans {
  using Key = std::tuple<Epoch, BlockRange, uint32_t, bool>;
  struct Entry {
    Semaphore mutex;
    size_t request_count = 0;
    uint64_t started_count = 0;
    std::optional<Result<ScanPage>> page;  // Of the latest scan.
  };

 public:
  // Registered for its lifetime, which must end before that of `scans`.
  class Request {
   public:
    Request(SharedScans& scans, Epoch primary_epoch, const ScanRequest& request);
    Request(const Request&) = delete;
    ~Request();

    // Runs `scan` unless an equal request has a page for this one.
    Task<Result<ScanPage>> GetPage(Task<Result<ScanPage>> scan);

   private:
    void DropPage();

    SharedScans& scans_;
    std::map<Key, Entry>::iterator position_;
    uint64_t earlier_scan_count_;
  };

  // Keeps at most `max_page_count` pages for requests that have yet to call GetPage.
  explicit SharedScans(size_t max_page_count) : max_page_count_(max_page_count) {}

 private:
  const size_t max_page_count_;
  size_t page_count_ = 0;
  std::map<Key, Entry> entries_;
};

}  // namespace wutong::lock
