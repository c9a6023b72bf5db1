#include "real_runtime/real_event_loop.h"

#include <sched.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <ctime>
#include <random>
#include <thread>

#include "real_runtime/priority_governor.h"

namespace wutong::real_runtime {
namespace {

namespace asio = boost::asio;

// While tasks keep the loop busy, the longest intervals without polling for input and without
// flushing output. Each is checked only between tasks.
constexpr Duration kMaxInputDelay = 20us;
constexpr Duration kMaxOutputDelay = 50us;

// Reading the thread's CPU time is a system call, so short turns share a sample.
constexpr Duration kCpuSampleInterval = 1ms;

uint64_t GenerateSeed() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

}  // namespace

struct RealEventLoop::Reactor {
  using WorkGuard = asio::executor_work_guard<asio::io_context::executor_type>;

  ~Reactor() { offload_context.stop(); }

  asio::io_context context{/*concurrency_hint=*/1};
  WorkGuard work_guard{context.get_executor()};
  asio::steady_timer timer{context};
  TimePoint timer_deadline = TimePoint::max();

  asio::io_context offload_context;
  WorkGuard offload_work_guard{offload_context.get_executor()};
  std::vector<std::jthread> offload_threads;
  std::unique_ptr<PriorityGovernor> governor;
};

RealEventLoop::RealEventLoop(RealEventLoopOptions options)
    : options_(options),
      random_(GenerateSeed()),
      poll_policy_(options.max_poll_duration),
      sleep_count_(GetMetrics().GetValue("event_loop_sleeps_total")),
      max_turn_microseconds_(GetMetrics().GetValue("event_loop_max_turn_microseconds")),
      reactor_(std::make_unique<Reactor>()) {}

RealEventLoop::~RealEventLoop() = default;

TimePoint RealEventLoop::GetTime() const { return TimePoint(ReadClock(CLOCK_BOOTTIME)); }

Duration RealEventLoop::GetWallTime() const {
  return std::chrono::system_clock::now().time_since_epoch();
}

void RealEventLoop::Offload(std::move_only_function<void()> work,
                            std::move_only_function<void()> completion) {
  std::vector<std::jthread>& threads = reactor_->offload_threads;
  if (std::ssize(threads) < std::min(++offload_count_, options_.max_offload_thread_count)) {
    threads.emplace_back([&context = reactor_->offload_context] {
      InheritNiceValue();
      context.run();
    });
  }
  asio::post(reactor_->offload_context, [this, &context = reactor_->context, work = std::move(work),
                                         completion = std::move(completion)]() mutable {
    work();
    // `work` returns to the loop, so that its captures are destroyed on that thread.
    asio::post(context,
               [this, work = std::move(work), completion = std::move(completion)]() mutable {
                 --offload_count_;
                 completion();
               });
  });
}

Result<> RealEventLoop::EnableRealTimePriority() {
  reactor_->governor = TRY(PriorityGovernor::Start());
  return {};
}

bool RealEventLoop::IsRealTime() const {
  return reactor_->governor && reactor_->governor->IsRealTime();
}

void RealEventLoop::Run() {
  RunUntil([this] { return std::exchange(is_stop_requested_, false); }, /*start=*/[] {});
}

void RealEventLoop::Stop() {
  Post([this] { is_stop_requested_ = true; });
}

void RealEventLoop::Post(std::move_only_function<void()> function) {
  asio::post(reactor_->context, std::move(function));
}

Task<int> RealEventLoop::WaitForSignal(std::vector<int> signal_numbers) {
  struct State {
    int signal_number = 0;
    Event received;
  };
  const auto state = std::make_shared<State>();
  asio::signal_set signals(reactor_->context);
  for (const int signal_number : signal_numbers) signals.add(signal_number);
  signals.async_wait([state](boost::system::error_code /*error*/, int signal_number) {
    state->signal_number = signal_number;
    state->received.Set();
  });
  co_await state->received.Wait();
  co_return state->signal_number;
}

void RealEventLoop::ScheduleFlush(BatchedOutput& output) {
  if (output.is_linked()) return;
  if (outputs_.empty()) flush_deadline_ = GetTime() + kMaxOutputDelay;
  outputs_.push_back(output);
}

asio::io_context& RealEventLoop::GetIoContext() { return reactor_->context; }

void RealEventLoop::RunUntil(const std::function<bool()>& is_done,
                             const std::function<void()>& start) {
  const std::thread::id previous_thread_id =
      running_thread_id_.exchange(std::this_thread::get_id());
  start();
  TimePoint poll_deadline;
  sampled_cpu_time_ = ReadClock(CLOCK_THREAD_CPUTIME_ID);
  while (true) {
    RunReadyTasks();
    FlushOutputs();
    MeasureTurn();
    if (is_done()) break;
    if (!HasReadyTasks()) {
      WaitForEvents();
    } else if (GetTime() >= poll_deadline) {
      reactor_->context.poll();
    } else {
      continue;
    }
    poll_deadline = GetTime() + kMaxInputDelay;
  }
  running_thread_id_ = previous_thread_id;
}

void RealEventLoop::MeasureTurn() {
  const TimePoint now = GetTime();
  if (now < next_cpu_sample_time_) return;
  next_cpu_sample_time_ = now + kCpuSampleInterval;
  const Duration previous = std::exchange(sampled_cpu_time_, ReadClock(CLOCK_THREAD_CPUTIME_ID));
  max_turn_microseconds_ =
      std::max<int64_t>(max_turn_microseconds_, (sampled_cpu_time_ - previous) / 1us);
}

void RealEventLoop::WaitForEvents() {
  const TimePoint start = GetTime();
  const TimePoint deadline = GetNextDeadline().value_or(TimePoint::max());
  // A real-time thread yields only to its equals.
  const TimePoint poll_end =
      IsRealTime() ? start : std::min(deadline, start + poll_policy_.ChoosePollDuration(start));
  bool has_events = false;
  for (TimePoint now = start; !has_events && now < poll_end; now = GetTime()) {
    has_events = reactor_->context.poll() > 0;
    // The kernel may have queued a thread that this one woke on this CPU.
    if (!has_events) sched_yield();
  }
  if (!has_events) SleepUntil(deadline);
  poll_policy_.RecordIdlePeriod(GetTime() - start);
}

void RealEventLoop::SleepUntil(TimePoint deadline) {
  Reactor& reactor = *reactor_;
  const TimePoint now = GetTime();
  if (deadline > now) {
    // The timer only ever moves earlier. Most deadlines are timeouts that never expire, and one
    // spurious wake-up is cheaper than a system call for each.
    if (deadline < reactor.timer_deadline) {
      reactor.timer_deadline = deadline;
      const bool was_armed = reactor.timer.expires_after(deadline - now) > 0;
      reactor.timer.async_wait([&reactor](boost::system::error_code error) {
        if (!error) reactor.timer_deadline = TimePoint::max();
      });
      // The handler of the replaced wait would end run_one at once.
      if (was_armed && reactor.context.poll() > 1) return;
    }
    ++sleep_count_;
    reactor.context.run_one();
  }
  reactor.context.poll();
}

void RealEventLoop::OnTaskSwitch() {
  if (!outputs_.empty() && GetTime() >= flush_deadline_) FlushOutputs();
}

void RealEventLoop::FlushOutputs() {
  while (!outputs_.empty()) {
    BatchedOutput& output = outputs_.front();
    outputs_.pop_front();
    output.FlushOutput();
  }
}

}  // namespace wutong::real_runtime
