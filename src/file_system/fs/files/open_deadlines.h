#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "fs/file_system.h"

namespace wutong::fs {

// Keeps an inode from being freed between a lookup and the open that follows it, which can be a
// kernel cache timeout later.
class OpenDeadlines {
 public:
  static constexpr Duration kGracePeriod = 2s;

  void Extend(InodeNumber inode, TimePoint now) {
    if (now >= rotation_time_) {
      previous_ = std::exchange(current_, {});
      rotation_time_ = now + kGracePeriod;
    }
    const TimePoint preceding = GetDeadline(inode);
    current_[inode] = {now + kGracePeriod, preceding};
  }

  // Undoes the latest Extend of `inode`.
  void UndoExtension(InodeNumber inode) {
    for (auto* generation : {&current_, &previous_}) {
      if (const auto entry = generation->find(inode); entry != generation->end()) {
        entry->second.latest = entry->second.preceding;
        return;
      }
    }
  }

  TimePoint GetDeadline(InodeNumber inode) const {
    for (const auto* generation : {&current_, &previous_}) {
      if (const auto entry = generation->find(inode); entry != generation->end()) {
        return entry->second.latest;
      }
    }
    return {};
  }

 private:
  struct Deadlines {
    TimePoint latest;
    TimePoint preceding;
  };

  boost::unordered_flat_map<InodeNumber, Deadlines> current_;
  boost::unordered_flat_map<InodeNumber, Deadlines> previous_;
  TimePoint rotation_time_;
};

}  // namespace wutong::fs
