// Each target passes one input to the product, and aborts if the product misbehaves. It returns
// whether the product accepted some of the input, which shows that the target gets past validation.
#pragma once

#include <array>

#include "fuzz/fuzz_input.h"

namespace wutong::fuzz {

// Raw frames to a server and to a client, before and after the handshake.
bool FuzzRpcFrames(FuzzInput& input);
// The decoder of every request and response type.
bool FuzzMessages(FuzzInput& input);
// Requests of every type from a member to a running node.
bool FuzzRequests(FuzzInput& input);
// A superblock, a checkpoint marker, journal batches and index rows with valid checksums.
bool FuzzStore(FuzzInput& input);
// Damaged, torn and unreadable pages of a journal batch of disk format 4.
bool FuzzStampedFrame(FuzzInput& input);
// Inodes, buckets, map pages, log records and checkpoints, which a cluster then starts from.
bool FuzzFileSystem(FuzzInput& input);
// Snapshots and deltas of the cluster map.
bool FuzzClusterMap(FuzzInput& input);
// The configuration file, settings and join tokens.
bool FuzzConfig(FuzzInput& input);

struct FuzzTarget {
  std::string_view name;
  bool (*run)(FuzzInput&);
  int test_input_count;  // How many inputs the unit test generates.
};

inline constexpr auto kFuzzTargets = std::to_array<FuzzTarget>({
    {"rpc_frames", FuzzRpcFrames, 2000},
    {"messages", FuzzMessages, 5000},
    {"requests", FuzzRequests, 200},
    {"store", FuzzStore, 1000},
    {"stamped_frame", FuzzStampedFrame, 5000},
    {"file_system", FuzzFileSystem, 200},
    {"cluster_map", FuzzClusterMap, 5000},
    {"config", FuzzConfig, 5000},
});

}  // namespace wutong::fuzz
