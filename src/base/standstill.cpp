#include "base/standstill.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <thread>
#include <utility>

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
  std::promise<pid_t> started;
  std::future<pid_t> id = started.get_future();
  std::thread runner([task = std::move(task), started = std::move(started)]() mutable {
    started.set_value(gettid());
    task();
  });
  const pid_t thread = id.get();
  for (Standstill standstill; ended.wait_for(Standstill::kBetweenLooks) != std::future_status::ready;) {
    if (standstill.look_at(thread)) return runner.detach();
  }
  runner.join();
}

}  // namespace nearwire::base
