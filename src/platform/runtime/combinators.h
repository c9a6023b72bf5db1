// Functions that run tasks concurrently. Cancelling the result cancels the tasks.
#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/result.h"
#include "runtime/sync.h"
#include "runtime/task_scope.h"

namespace wutong {

// The value of a Task<T>; std::monostate stands in for void.
template <typename T>
using TaskValue = std::conditional_t<std::is_void_v<T>, std::monostate, T>;

namespace combinators_internal {

template <typename T>
Task<> StoreResult(Task<T> task, std::optional<TaskValue<T>>& result, Condition& completed) {
  if constexpr (std::is_void_v<T>) {
    co_await task;
    result.emplace();
  } else {
    result.emplace(co_await task);
  }
  completed.NotifyAll();
}

}  // namespace combinators_internal

// Starts `tasks` in order and returns their values in that order.
template <typename T>
Task<std::vector<TaskValue<T>>> WhenAll(std::vector<Task<T>> tasks) {
  std::vector<TaskValue<T>> values;
  values.reserve(tasks.size());
  if constexpr (!std::is_void_v<T>) {
    if (tasks.size() == 1) {
      values.push_back(co_await tasks.front());
      co_return values;
    }
  }
  std::vector<std::optional<TaskValue<T>>> results(tasks.size());
  Condition completed;
  TaskScope scope(co_await GetCurrentLoop());
  for (size_t i = 0; i < tasks.size(); ++i) {
    scope.Spawn(combinators_internal::StoreResult(std::move(tasks[i]), results[i], completed));
  }
  while (!scope.IsEmpty()) co_await completed.Wait();
  for (auto& result : results) values.push_back(std::move(*result));
  co_return values;
}

// Like WhenAll, but returns the first error if any task failed.
template <typename T>
Task<Result<std::vector<TaskValue<T>>>> WhenAllSucceed(std::vector<Task<Result<T>>> tasks) {
  std::vector<TaskValue<T>> values;
  for (Result<T>& result : co_await WhenAll(std::move(tasks))) {
    if (!result) co_return std::unexpected(std::move(result).error());
    if constexpr (!std::is_void_v<T>) values.push_back(*std::move(result));
  }
  co_return values;
}

// Returns the value of `task`, or cancels it and returns nullopt if `cancellation` completes first.
template <typename T>
Task<std::optional<TaskValue<T>>> RunUntil(Task<T> task, Task<> cancellation) {
  std::optional<TaskValue<T>> result;
  std::optional<std::monostate> cancelled;
  Condition completed;
  TaskScope scope(co_await GetCurrentLoop());
  scope.Spawn(combinators_internal::StoreResult(std::move(task), result, completed));
  if (!result) {
    scope.Spawn(combinators_internal::StoreResult(std::move(cancellation), cancelled, completed));
    if (!cancelled) co_await completed.Wait();
  }
  co_return result;
}

inline Task<> SleepFor(Duration duration) { co_await Sleep(duration); }

template <typename T>
Task<std::optional<TaskValue<T>>> RunWithTimeout(Task<T> task, Duration timeout) {
  return RunUntil(std::move(task), SleepFor(timeout));
}

// Runs `function`, which returns a value, on another thread. It must own what it uses, because it
// keeps running if the task is cancelled.
template <typename Function>
Task<std::invoke_result_t<Function>> RunBlocking(Function function) {
  struct State {
    std::optional<std::invoke_result_t<Function>> result;
    Event completed;
  };
  const auto state = std::make_shared<State>();
  EventLoop& loop = co_await GetCurrentLoop();
  loop.Offload(
      [state, function = std::move(function)]() mutable { state->result.emplace(function()); },
      [state] { state->completed.Set(); });
  co_await state->completed.Wait();
  co_return std::move(*state->result);
}

}  // namespace wutong
