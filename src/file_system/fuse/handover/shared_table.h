// A table in memory that outlasts its only writer, which can be killed at any instruction.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

namespace wutong::fuse {

// `Record` is trivially copyable, and its field `key` is 0 in a free slot. Zeroed memory is an
// empty table, and unused slots take none.
template <typename Record>
struct SharedSlots {
  // Call it after the writer has exited.
  std::vector<Record> ListRecords() const {
    std::vector<Record> used;
    for (const Record& record : std::span(records).first(slot_count)) {
      if (record.key != 0) used.push_back(record);
    }
    return used;
  }

  uint32_t slot_count;
  bool has_overflowed;  // A record is missing.
  std::array<Record, Record::kCapacity> records;
};

// Writes SharedSlots. Without any, it stores nothing.
template <typename Record>
class SharedTable {
 public:
  SharedTable() = default;
  // Keeps the records of an earlier writer.
  explicit SharedTable(SharedSlots<Record>& slots) : slots_(&slots) {
    for (Record& record : std::span(slots.records).first(slots.slot_count)) {
      if (record.key != 0 && records_.emplace(record.key, &record).second) continue;
      record.key = 0;
      free_records_.push_back(&record);
    }
  }

  // Returns null if there is none.
  Record* FindRecord(uint64_t key) {
    const auto found = records_.find(key);
    return found == records_.end() ? nullptr : found->second;
  }
  // A kill can leave a replaced record with fields of both versions, but no partial new one.
  void StoreRecord(Record record) {
    if (Record* const stored = FindRecord(record.key)) {
      *stored = record;
    } else if (Record* const free_record = PrepareRecord()) {
      const uint64_t key = std::exchange(record.key, 0);
      *free_record = record;
      std::atomic_signal_fence(std::memory_order_release);
      free_record->key = key;
      CommitRecord();
    }
  }
  void EraseRecord(uint64_t key) {
    const auto found = records_.find(key);
    if (found == records_.end()) return;
    found->second->key = 0;
    free_records_.push_back(found->second);
    records_.erase(found);
  }

  // Returns a free slot to fill in place, or null. It stays free until CommitRecord.
  Record* PrepareRecord() {
    if (free_records_.empty()) {
      if (slots_ == nullptr) return nullptr;
      if (slots_->slot_count == Record::kCapacity) {
        slots_->has_overflowed = true;
        return nullptr;
      }
      free_records_.push_back(&slots_->records[slots_->slot_count++]);
    }
    return free_records_.back();
  }
  void CommitRecord() {
    records_.emplace(free_records_.back()->key, free_records_.back());
    free_records_.pop_back();
  }

 private:
  SharedSlots<Record>* slots_ = nullptr;
  boost::unordered_flat_map<uint64_t, Record*> records_;
  std::vector<Record*> free_records_;
};

}  // namespace wutong::fuse
