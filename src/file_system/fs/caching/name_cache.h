#pragma once

#include <map>
#include <optional>
#include <string>
#include <unordered_map>

#include "fs/file_system.h"

namespace wutong::fs {

// The entries of the directories on which this node holds kNameRead.
class NameCache {
 public:
  using Location = std::pair<InodeNumber, std::string>;  // The parent and the name.

  void Insert(InodeNumber directory, Location location) {
    Erase(directory);
    if (const auto previous = Find(location)) Erase(*previous);
    locations_[directory] = directories_.emplace(std::move(location), directory).first;
  }
  // Returns whether there was an entry.
  bool Erase(InodeNumber directory) {
    const auto entry = locations_.extract(directory);
    if (entry) directories_.erase(entry.mapped());
    return !entry.empty();
  }
  std::optional<InodeNumber> Find(const Location& location) const {
    const auto entry = directories_.find(location);
    return entry == directories_.end() ? std::nullopt : std::optional(entry->second);
  }
  const Location* FindLocation(InodeNumber directory) const {
    const auto entry = locations_.find(directory);
    return entry == locations_.end() ? nullptr : &entry->second->first;
  }

 private:
  std::map<Location, InodeNumber> directories_;
  std::unordered_map<InodeNumber, std::map<Location, InodeNumber>::iterator> locations_;
};

}  // namespace wutong::fs
