#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/map/map_persister.h"
#include "cluster/member/map_save_progress.h"
#include "cluster/membership.h"

namespace wutong::cluster {

// A disk that this process has opened.
class LocalDisk {
 public:
  virtual ~LocalDisk() = default;

  virtual DiskStatus GetStatus() const = 0;
  // Set once the disk has stopped permanently.
  virtual std::optional<Error> GetFailure() const = 0;
  virtual bool IsMakingProgress() const = 0;
  // The shortest time that any of its last few durable writes took.
  virtual Duration GetWriteLatency() const { return {}; }
  // Whether the disk works, but its contents end with this process.
  virtual bool IsFileDeleted() const { return false; }
  // Durably raises the write counter to at least `minimum`.
  virtual Task<Result<>> RaiseWriteCounter(uint64_t minimum) = 0;

  // Whether the disk keeps a copy of the cluster map.
  virtual bool CanSaveMap() const = 0;
  // Precedes the first SaveMap. Fails with kNotFound if no map was ever saved.
  virtual Task<Result<Buffer>> LoadMap() = 0;
  // Replaces the copy atomically and durably. Of concurrent calls, the last takes effect.
  virtual Task<Result<>> SaveMap(Buffer contents) = 0;
  // A record of up to kMaxBlockSize that belongs to the copy; SaveMap empties it atomically.
  virtual Task<Result<Buffer>> LoadMapDeltas() = 0;
  virtual Task<Result<>> SaveMapDeltas(Buffer contents) = 0;

  // The disk acknowledges a write only after MapSaveProgress::WaitForSave.
  const std::shared_ptr<MapSaveProgress> map_save_progress = std::make_shared<MapSaveProgress>();
};

Task<> WaitUntilStalled(const LocalDisk& disk);

// The disks of one process, across its incarnations. It decides which of them are *served*, and
// keeps the cluster map in step.
//
// A disk is served only while the map has it online. To take it out, the node first stops serving
// it and then tells the controller, so no lease has to expire.
class LocalDisks {
 public:
  // Receives nullptr when the service of a disk ends. It must acknowledge no request from then on.
  using Observer = std::function<void(DiskId, const std::shared_ptr<LocalDisk>&)>;

  // Sets the disk of `path`, or the reason why it is not open: kUnavailable while it is being
  // opened, and any other code if it has failed. Fails with kConflict if another path has the disk.
  Result<> SetDisk(const std::string& path, Result<std::shared_ptr<LocalDisk>> disk);
  // Fails as SetDisk would for a disk with `uuid`.
  Result<> CheckDiskIsUnique(const std::string& path, uint64_t uuid) const;
  void RemoveDisk(const std::string& path);
  // Returns the argument of SetDisk, or fails with kNotFound.
  Result<std::shared_ptr<LocalDisk>> FindDisk(const std::string& path) const;
  // In the order of their paths.
  std::vector<std::shared_ptr<LocalDisk>> ListOpenDisks() const;
  size_t GetDiskCount() const { return entries_.size(); }

  // Calls `observer` for each served disk, and for each change until the incarnation ends.
  void SetObserver(Observer observer);
  // Looks for failed disks before the next periodic check.
  void RequestCheck() { check_requested_.NotifyAll(); }
  // For the requests to the controller, which stores the write counters.
  std::vector<DiskStatus> ListStatuses() const;
  // Only that of disk `id` if it is served, and otherwise all.
  std::vector<DiskStatus> ListStatusesOfDisk(DiskId id) const;
  // The attached disks on which the node saves each epoch. One that is stalled may yet resume.
  std::vector<std::shared_ptr<LocalDisk>> ListAttachedDisks() const;
  // Those of them that make progress.
  std::vector<std::shared_ptr<LocalDisk>> ListMapDisks() const;
  bool IsAttached(const LocalDisk& disk) const;
  Task<> WaitUntilDetached(const LocalDisk& disk) const;
  // Returns the map with the highest epoch on the working disks, or an empty one.
  Task<ClusterMap> LoadLatestMap() const;

  // The steps of an incarnation, in order. `storage` is optional.
  Task<> LoadSeals(MapStorage* storage);
  // Compares the maps on the disks that were never attached with `current`, the controller's. A map
  // with further writes replaces `*offered`, for the join. If that is impossible, or `offered` is
  // null, its disk is refused. So is an unconfirmed disk with data that has no map and is in none.
  Task<> CheckSavedMaps(const ClusterMap& current, std::optional<ClusterMap>* offered);
  std::vector<DiskDeclaration> DeclareForJoin();
  // Follows the commit of the declarations, in a later tick than any earlier attachment's.
  Task<> RaiseWriteCounters(uint64_t tick);
  // Follows the commit of ListStatuses. Serves the disks at once, and runs until it is cancelled.
  Task<> ServeDisks(Membership& membership);
  void EndIncarnation();
  Task<> SaveSeals(MapStorage* storage) const;

 private:
  enum class Phase : uint8_t { kDetached, kDeclared, kCounterRaised, kServed };

  struct Entry {
    Result<std::shared_ptr<LocalDisk>> disk;
    uint64_t uuid = 0;
    Phase phase = Phase::kDetached;
    // A disk can be exchanged for an old copy only before it is opened.
    bool needs_counter_raise = true;
    bool is_map_checked = false;
    DiskId id{};  // This and `attach_epoch` are valid in kServed.
    Epoch attach_epoch = 0;
    int stalled_check_count = 0;
    Duration attach_delay{};
    TimePoint next_attach_time = TimePoint::min();
    std::optional<Error> refusal;  // Why the disk must not be attached.

    std::optional<Error> GetFailure() const;
    bool IsWorking() const { return disk && !GetFailure() && (*disk)->IsMakingProgress(); }
  };

  static Task<> RaiseWriteCounter(std::shared_ptr<Entry> entry, uint64_t tick);
  std::vector<DiskDeclaration> MakeDeclarations() const;
  bool IsDeclaredOnline(uint64_t uuid) const;
  // Returns whether it has moved a disk to kDeclared.
  bool CheckDisks(const ClusterMap& map, TimePoint now, bool is_periodic);
  void BeginServices(Membership& membership);
  void EndService(Entry& entry);
  static void DelayAttachment(Entry& entry, TimePoint now);

  std::map<std::string, std::shared_ptr<Entry>> entries_;  // By path.
  std::vector<DiskDeclaration> declarations_;              // Those that the map has.
  std::optional<DiskSeals> seals_;                         // Unset before LoadSeals.
  Observer observer_;
  Condition check_requested_;
};

}  // namespace wutong::cluster
