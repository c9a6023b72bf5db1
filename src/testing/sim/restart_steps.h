// The two halves of a restart that keeps the open files, in a simulated farm.
#pragma once

#include "base/codec.h"
#include "fs/restart/saved_files.h"
#include "sim/farm_test_fixture.h"

namespace wutong::sim {

inline Task<> SaveFilesAndLeave(node::Node& node, Buffer& saved) {
  std::ignore = co_await node.Synchronize();  // As daemon::Restarter does.
  while (node.GetFileSystem().AdvanceHandover()) co_await Sleep(1ms);
  saved = Encode(node.GetFileSystem().SaveFiles());
  co_await node.Leave(/*waits_for_replicas=*/false);
}

// Returns the encoded fs::SavedFiles.
inline Buffer StopForRestart(TestFarm& farm, size_t index) {
  Buffer saved;
  farm.RunTask(index, SaveFilesAndLeave(*farm.GetNode(index), saved));
  farm.KillNode(index);
  return saved;
}

inline void StartWithSavedFiles(TestFarm& farm, size_t index, const Buffer& saved) {
  farm.StartNode(index);
  farm.GetFileSystem(index).RestoreFiles(Decode<fs::SavedFiles>(saved).value());
}

}  // namespace wutong::sim
