// Calls that a stalled disk or somebody's lock can stop for any time, and that nothing can interrupt.
//
// Such a call is a job (jobs.hpp), and the caller waits while the job's thread works or waits for a
// core. A time limit could not tell a busy machine from a stall.
#pragma once

#include <sys/types.h>

#include <future>
#include <string>
#include <type_traits>

namespace nearwire::base {

class Standstill {
 public:
  static constexpr std::chrono::milliseconds kBetweenLooks{25};

  // True once the thread has slept for 100 ms of such looks without waking.
  bool look_at(pid_t thread);

 private:
  std::string sleep_;
  int looks_ = 0;
};

// Returns when `task` has ended, or has slept for 100 ms without waking. It then runs on by itself.
void run_until_standstill(std::packaged_task<void()> task);

// The result is ready unless `job` has come to a standstill. So the job must own what it uses.
template <typename Job>
auto try_without_stalling(Job job) {
  std::packaged_task<std::invoke_result_t<Job&>()> task(std::move(job));
  auto result = task.get_future();
  run_until_standstill(std::packaged_task<void()>([task = std::move(task)]() mutable { task(); }));
  return result;
}

template <typename Result>
bool is_ready(const std::future<Result>& result) {
  return result.valid() && result.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace nearwire::base
