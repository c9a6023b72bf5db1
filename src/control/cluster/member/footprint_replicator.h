#pragma once

#include <functional>
#include <map>
#include <memory>

#include "cluster/footprint.h"
#include "cluster/membership.h"

namespace wutong::cluster {

// Stores this incarnation's FootprintImage at its witnesses, and tells the controller only who they
// are, in the background. Invariant: each live witness that a controller may name has an image that
// covers the stored revision. Without witnesses, every revision counts as stored.
class FootprintReplicator {
 public:
  struct Owner {
    std::function<FootprintImage()> get_image;
    std::function<void(uint64_t)> on_revision_stored;
    // Retries until a controller answers.
    std::function<rpc::ResponseTask<SetWitnessesRequest>(SetWitnessesRequest)> set_witnesses;
  };
  // What the owner has declared to the controller itself, below kFootprintWitnessFeatureLevel.
  struct EarlierDeclarations {
    uint64_t term_id = 0;  // 0 if there are none.
    uint64_t sequence = 0;
    uint64_t revision = 0;
  };

  FootprintReplicator(Membership& membership, Owner owner, EarlierDeclarations earlier);

  // The owner's image has grown. `revision` increases.
  void BeginRevision(uint64_t revision);
  // The image has shrunk. No change waits for that.
  void RefreshWitnesses();
  // Each term of a controller starts without witnesses.
  void RefreshController();
  // Removes the fenced witnesses, and adds new ones while there are too few.
  void ReplaceWitnesses();
  // Those that a change waits for.
  std::vector<Incarnation> ListWitnesses() const;

 private:
  enum class State : uint8_t {
    kJoining,  // No controller has been told of it, so no change waits for it.
    kNamed,
    kLeaving,  // It was slow. Changes wait for it until the controller no longer names it.
    kRemoved,
  };
  struct Witness {
    Incarnation incarnation = 0;
    NodeId node = 0;
    State state = State::kJoining;
    uint64_t stored_revision = 0;
    bool needs_refresh = true;
    Duration round_trip{};  // Of the last call before it was named.
  };

  Task<> SendImages(std::shared_ptr<Witness> witness);
  Task<> DismissWhenSlow(Witness& witness);
  void Dismiss(Witness& witness);
  void Remove(Witness& witness);
  Task<> SendWitnesses();
  void UpdateStoredRevision();

  Membership& membership_;
  Owner owner_;
  std::map<Incarnation, std::shared_ptr<Witness>> witnesses_;
  uint64_t term_id_;
  uint64_t sequence_;
  // Set until the controller has dropped the footprint that it held itself.
  std::optional<uint64_t> controller_revision_;
  uint64_t revision_;
  uint64_t stored_revision_;
  bool is_controller_outdated_;
  Condition image_changed_;
  Condition controller_outdated_;
};

}  // namespace wutong::cluster
