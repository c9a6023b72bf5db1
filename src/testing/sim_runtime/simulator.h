// A deterministic simulation of many machines on one thread, in virtual time:
//
//   Simulator simulator(seed);
//   SimulatedMachine& machine = simulator.AddMachine();  // An EventLoop.
//   SimulatedDisk& disk = machine.AddDisk(kGiB);
//   Result<Buffer> page = simulator.RunTask(machine, disk.Read(0, 4096));
//
// Simulators share no state, so each may run on its own thread. Objects that use a machine must be
// destroyed before the simulator.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/combinators.h"
#include "sim_runtime/event_queue.h"
#include "sim_runtime/simulated_machine.h"

namespace wutong::sim_runtime {

class Simulator : public EventQueue {
 public:
  explicit Simulator(uint64_t seed = 1) : EventQueue(seed), seed_(seed), network_(*this) {}
  ~Simulator();

  uint64_t GetSeed() const { return seed_; }
  SimulatedNetwork& GetNetwork() { return network_; }

  // The default name is "machine" followed by the index.
  SimulatedMachine& AddMachine(std::string name = "");
  SimulatedMachine& GetMachine(size_t index) { return *machines_.at(index); }
  size_t GetMachineCount() const { return machines_.size(); }

  // Stalls the frames between two machines until GetNetwork().Heal().
  void Partition(SimulatedMachine& first, SimulatedMachine& second);
  void PartitionOneWay(SimulatedMachine& source, SimulatedMachine& destination);

  void RunFor(Duration duration) {
    RunUntil([] { return false; }, duration);
  }

  // Evaluates `predicate` after every event. Returns false if it is still false after `timeout`.
  bool RunUntil(auto predicate, Duration timeout) {
    const Duration limit = GetTime() + std::min(timeout, Duration::max() - GetTime());
    while (!predicate()) {
      if (!Step(limit)) return predicate();
    }
    return true;
  }

  // Runs the simulation until `task` completes on `machine`. Cancels it and returns nullopt after
  // `timeout`, or if the machine's process ends.
  template <typename T>
  std::optional<TaskValue<T>> TryRunTask(SimulatedMachine& machine, Task<T> task,
                                         Duration timeout) {
    std::optional<TaskValue<T>> result;
    Condition completed;
    SimulatedMachine::ProcessScope scope(machine);
    scope.Spawn(RunInTurn(combinators_internal::StoreResult(std::move(task), result, completed)));
    RunUntil([&] { return scope.IsEmpty(); }, timeout);
    return result;
  }

  // Like TryRunTask, but aborts the program if `task` does not complete.
  template <typename T>
  T RunTask(SimulatedMachine& machine, Task<T> task, Duration timeout = 1h) {
    std::optional<TaskValue<T>> result = TryRunTask(machine, std::move(task), timeout);
    if (!result) {
      AbortWithMessage(fmt::format("task on {} did not complete: seed={} timeout_ms={}",
                                   machine.GetName(), seed_, timeout / 1ms));
    }
    if constexpr (!std::is_void_v<T>) return *std::move(result);
  }

 private:
  static Task<> RunInTurn(Task<> task);

  uint64_t seed_;
  SimulatedNetwork network_;
  std::vector<std::unique_ptr<SimulatedMachine>> machines_;
};

}  // namespace wutong::sim_runtime
