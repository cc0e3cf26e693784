#include "base/standstill.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <string>
#include <utility>

#include "base/jobs.hpp"

namespace nearwire::base {
namespace {

constexpr int kLooksAtAStandstill = 4;

// A line that changes each time that the thread goes to sleep. It is empty unless the thread is asleep.
std::string sleep_of(pid_t thread) {
  std::ifstream status(fmt::format("/proc/self/task/{}/status", thread));
  for (std::string line; std::getline(status, line) && !line.starts_with("State:\tR");) {
    if (line.starts_with("voluntary_ctxt_switches")) return line;
  }
  return "";
}

}  // namespace

bool Standstill::look_at(pid_t thread) {
  const std::string before = std::exchange(sleep_, sleep_of(thread));
  looks_ = !sleep_.empty() && sleep_ == before ? looks_ + 1 : 0;
  return looks_ >= kLooksAtAStandstill;
}

void run_until_standstill(std::packaged_task<void()> task) {
  const std::future<void> ended = task.get_future();
  const auto thread = std::make_shared<std::atomic<pid_t>>();
  JobQueue().add([task = std::move(task), thread]() mutable { *thread = gettid(), task(); });
  for (Standstill standstill; ended.wait_for(Standstill::kBetweenLooks) != std::future_status::ready;) {
    if (*thread == 0 ? JobQueue::lacks_threads() : standstill.look_at(*thread)) return;
  }
}

}  // namespace nearwire::base
