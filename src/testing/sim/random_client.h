#pragma once

#include <memory>
#include <vector>

#include "runtime/random.h"
#include "sim/recording_client.h"

namespace wutong::sim {

// Writes go to this many slots at the start of a file, and to as many from GetDistantSlot on.
inline constexpr size_t kSlotRangeSize = 6;

// The last slot that ends in the first map page.
inline uint64_t GetDistantSlot(size_t slot_size) { return (fs::kPageSpan / slot_size) - 1; }

// The directories and names from which all clients of a workload select.
struct NameProfile {
  size_t file_name_count = 0;
  double private_directory_probability = 0;
  std::vector<fs::InodeNumber> shared_directories;
  std::vector<fs::InodeNumber> private_directories;  // By node; other nodes use them rarely.
  // Most publishes then create a new name, as a render does, and other calls often use the latest.
  bool publishes_frames = false;
};

// One thread of an application. An action is a short sequence of calls with random operands.
class RandomClient {
 public:
  static constexpr size_t kActionCount = 20;
  // Every workload includes the actions below this index: write, publish, read and use of an open
  // file.
  static constexpr size_t kMandatoryActionCount = 4;
  static constexpr size_t kPublishActionIndex = 1;

  virtual ~RandomClient() = default;

  virtual Task<> RunAction(size_t index) = 0;
  // Closes the files that actions have left open.
  virtual Task<> CloseFiles() = 0;
};

// The arguments must outlive the result.
std::unique_ptr<RandomClient> CreateRandomClient(RecordingClient& client, size_t node,
                                                 const NameProfile& profile, History& history,
                                                 Random& random);

}  // namespace wutong::sim
