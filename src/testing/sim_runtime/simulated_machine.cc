#include "sim_runtime/simulated_machine.h"

#include <algorithm>

namespace wutong::sim_runtime {
namespace {

// A turn takes time, so that a task that yields in a loop cannot stop the virtual clock.
constexpr Duration kTurnDuration = 1us;
constexpr Duration kStartWallTime = 1'700'000'000s;
constexpr Duration kMaxTimerDelay = 24h;
constexpr int64_t kMillion = 1'000'000;

}  // namespace

SimulatedMachine::SimulatedMachine(EventQueue& events, SimulatedNetwork& network, std::string name)
    : events_(events),
      name_(std::move(name)),
      host_(network, name_),
      local_base_time_(events.GetRandom().GenerateDuration(1h, 1000h)) {
  SetClockDrift(static_cast<int64_t>(events.GetRandom().GenerateIndex(201)) - 100);
  scope_.emplace(*this);
}

Duration SimulatedMachine::GetWallTime() const {
  return kStartWallTime + wall_clock_offset_ + events_.GetTime();
}

void SimulatedMachine::Offload(std::move_only_function<void()> work,
                               std::move_only_function<void()> completion) {
  events_.ScheduleAfter(events_.GetRandom().GenerateDuration(10us, 200us),
                        [this, process_id = process_id_, work = std::move(work),
                         completion = std::move(completion)]() mutable {
                          if (process_id != process_id_) return;
                          work();
                          QueueCompletion(process_id, std::move(completion));
                        });
}

void SimulatedMachine::QueueCompletion(uint64_t process_id,
                                       std::move_only_function<void()> completion) {
  if (process_id == process_id_) {
    completions_.push_back(std::move(completion));
    OnWorkAdded();
  }
}

SimulatedDisk& SimulatedMachine::AddDisk(uint64_t size, SimulatedDiskOptions options) {
  return *disks_.emplace_back(std::make_unique<SimulatedDisk>(events_, size, options));
}

void SimulatedMachine::Resume() {
  is_paused_ = false;
  OnWorkAdded();
}

void SimulatedMachine::SetClockDrift(int64_t parts_per_million) {
  local_base_time_ = GetTime();
  true_base_time_ = GetTrueTime();
  drift_ppm_ = parts_per_million;
  OnWorkAdded();
}

void SimulatedMachine::OnWorkAdded() {
  if (is_running_ || is_paused_) return;
  Duration time = GetTrueTime() + kTurnDuration;
  if (!HasReadyTasks() && completions_.empty()) {
    const std::optional<TimePoint> deadline = GetNextDeadline();
    if (!deadline) return;
    time = std::max(time, ConvertToTrueTime(std::min(*deadline, GetTime() + kMaxTimerDelay)));
  }
  if (!turn_times_.empty() && turn_times_.back() <= time) return;
  turn_times_.push_back(time);
  events_.ScheduleAfter(time - events_.GetTime(), [this] { RunTurn(); });
}

void SimulatedMachine::RunTurn() {
  turn_times_.pop_back();
  if (is_paused_) return;
  if (events_.GetTime() < cpu_idle_time_) return OnWorkAdded();
  is_running_ = true;
  for (auto& completion : std::exchange(completions_, {})) completion();
  if (RunReadyTasks() && !std::exchange(is_last_task_charged_, false)) ChargeTask();
  is_running_ = false;
  OnWorkAdded();
}

void SimulatedMachine::OnTaskSwitch() {
  ChargeTask();
  is_last_task_charged_ = IsTurnOverdue();
}

void SimulatedMachine::ChargeTask() {
  if (task_cost_ == 0ns) return;
  cpu_time_ += task_cost_;
  cpu_idle_time_ = GetTrueTime() + task_cost_;
  host_.DelayFramesUntil(cpu_idle_time_);
}

void SimulatedMachine::EndProcess(bool is_power_loss) {
  CHECK(!is_running_);
  host_.CloseSockets(is_power_loss);
  for (ProcessScope& scope : scopes_) scope.Close();
  while (!objects_.empty()) objects_.pop_back();
  scope_.emplace(*this);
  ++process_id_;
  completions_.clear();
  for (const auto& disk : disks_) is_power_loss ? disk->LosePower() : disk->AbandonOperations();
  Resume();
}

TimePoint SimulatedMachine::ConvertToLocalTime(Duration true_time) const {
  const Duration elapsed = true_time - true_base_time_;
  // Split so that the product cannot overflow.
  return local_base_time_ + elapsed + elapsed / kMillion * drift_ppm_ +
         elapsed % kMillion * drift_ppm_ / kMillion;
}

Duration SimulatedMachine::ConvertToTrueTime(TimePoint local_time) const {
  const double rate = 1 + static_cast<double>(drift_ppm_) / kMillion;
  // Rounded up, so that the local clock has reached `local_time` by then.
  return true_base_time_ +
         std::chrono::ceil<Duration>((local_time - local_base_time_ + 1ns) / rate);
}

}  // namespace wutong::sim_runtime
