#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/task_scope.h"
#include "sim_runtime/event_queue.h"
#include "sim_runtime/simulated_disk.h"
#include "sim_runtime/simulated_network.h"

namespace wutong::sim_runtime {

// A machine that runs one process at a time. Its clock, disks and name outlast the process.
class SimulatedMachine final : public EventLoop {
 public:
  // A scope that is closed when the machine's process ends.
  struct ProcessScope : TaskScope, IntrusiveListHook {
    explicit ProcessScope(SimulatedMachine& machine) : TaskScope(machine) {
      machine.scopes_.push_back(*this);
    }
  };

  // The clock starts at a random offset, with a random drift of up to 100 ppm.
  SimulatedMachine(EventQueue& events, SimulatedNetwork& network, std::string name);

  TimePoint GetTime() const override { return ConvertToLocalTime(GetTrueTime()); }
  Duration GetWallTime() const override;
  uint64_t GenerateRandom() override { return events_.GetRandom()(); }
  void Offload(std::move_only_function<void()> work,
               std::move_only_function<void()> completion) override;

  const std::string& GetName() const { return name_; }
  Address GetAddress(uint16_t port = 7000) const { return FormatAddress({name_, port}); }
  SimulatedHost& GetNetwork() { return host_; }
  SimulatedDisk& AddDisk(uint64_t size, SimulatedDiskOptions options = {});
  size_t GetDiskCount() const { return disks_.size(); }
  SimulatedDisk& GetDisk(size_t index = 0) { return *disks_.at(index); }

  // The scope of the current process. The reference is valid until the process ends.
  TaskScope& GetScope() { return *scope_; }
  // Keeps `object` until the process ends. Objects are destroyed newest first, after the tasks of
  // GetScope().
  template <typename T>
  T& Adopt(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.push_back(std::move(object));
    return reference;
  }

  // Ends the process: its connections are closed, pending disk and Offload completions are dropped,
  // and its scope and adopted objects are destroyed. The caller must destroy the other objects of
  // the process before the simulation continues, and may then start a new process. Must not be
  // called from a task of this machine.
  void Kill() { EndProcess(/*is_power_loss=*/false); }
  // Like Kill, but the peers are not notified and the disks lose unflushed writes.
  void LosePower() { EndProcess(/*is_power_loss=*/true); }

  // Like SIGSTOP and SIGCONT: the clock, the disks and the network stack keep running.
  void Pause() { is_paused_ = true; }
  void Resume();
  bool IsPaused() const { return is_paused_; }

  // Each resumption of a task then takes `cost` of the machine's only CPU. Later tasks, and the
  // frames that they send, wait for it.
  void SetTaskCost(Duration cost) { task_cost_ = cost; }
  // The sum of those costs.
  Duration GetCpuTime() const { return cpu_time_; }

  // A positive value makes the clock fast.
  void SetClockDrift(int64_t parts_per_million);
  void SetWallClockOffset(Duration offset) { wall_clock_offset_ = offset; }

 private:
  void OnWorkAdded() override;
  void OnTaskSwitch() override;
  void ChargeTask();
  // Ahead of the simulation's time while the tasks that have run still occupy the CPU.
  Duration GetTrueTime() const { return std::max(events_.GetTime(), cpu_idle_time_); }
  void RunTurn();
  void QueueCompletion(uint64_t process_id, std::move_only_function<void()> completion);
  void EndProcess(bool is_power_loss);
  TimePoint ConvertToLocalTime(Duration true_time) const;
  Duration ConvertToTrueTime(TimePoint local_time) const;

  EventQueue& events_;
  std::string name_;
  SimulatedHost host_;
  std::vector<std::unique_ptr<SimulatedDisk>> disks_;

  Duration true_base_time_{};
  TimePoint local_base_time_;
  int64_t drift_ppm_ = 0;
  Duration wall_clock_offset_{};

  Duration task_cost_{};
  Duration cpu_time_{};
  Duration cpu_idle_time_{};
  bool is_last_task_charged_ = false;  // An overdue turn ends after OnTaskSwitch.

  bool is_paused_ = false;
  bool is_running_ = false;
  // The true times of the scheduled turns, descending. Only a turn that precedes all of them is
  // added, so no event needs to be cancelled.
  std::vector<Duration> turn_times_;
  uint64_t process_id_ = 0;
  std::vector<std::move_only_function<void()>> completions_;
  std::vector<std::shared_ptr<void>> objects_;
  IntrusiveList<ProcessScope> scopes_;
  std::optional<ProcessScope> scope_;
};

}  // namespace wutong::sim_runtime
