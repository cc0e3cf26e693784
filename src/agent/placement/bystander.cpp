#include "agent/placement/bystander.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <utility>

#include "agent/placement/idle_meter.hpp"

namespace nearwire::agent {
namespace {

using wire::Cores;
using CpuTime = std::chrono::duration<std::clock_t, std::ratio<1, CLOCKS_PER_SEC>>;

// Half of the time that the promise of 2 s leaves between a verdict and its last reset.
constexpr std::chrono::milliseconds kTerm{300};
// After a term in which other work kept it from running, the agent uses every core for this long.
constexpr std::chrono::seconds kBreak{5};
// The agent needs more cores once it uses this much of those that it has.
constexpr double kFull = 0.85;

// That of the main thread.
Cores agents_affinity() {
  Cores cores;
  sched_getaffinity(getpid(), sizeof cores, reinterpret_cast<cpu_set_t*>(&cores));
  return cores;
}

int count_of(const Cores& cores) {
  return CPU_COUNT(reinterpret_cast<const cpu_set_t*>(&cores));
}

}  // namespace

void Bystander::avoid(std::span<const uint32_t> homes) {
  const std::lock_guard lock(mutex_);
  follow_operator();

  Cores spare;
  for (uint32_t core = 0; core < Cores::kMost; ++core) {
    if (allowed_.has(core) && !std::ranges::binary_search(homes, core)) spare.add(core);
  }
  if (spare.empty() || spare == allowed_) return move_to(wanted_ = allowed_);
  if (cores_used_ > kFull * count_of(spare) || Clock::now() < break_ends_) return;

  if (!timekeeper_.joinable()) timekeeper_ = std::jthread(std::bind_front(&Bystander::keep_terms, this));
  wanted_ = spare;
  cpu_time_before_term_ = std::clock();
  if (!std::exchange(term_ends_, Clock::now() + kTerm) || wanted_ != taken_) term_began_.notify_one();
}

std::vector<double> Bystander::as_if_idle(std::vector<double> idle) {
  const Clock::time_point now = Clock::now();
  const std::chrono::duration<double> elapsed = now - std::exchange(measured_at_, now);
  const std::clock_t total = std::clock();
  cores_used_ =
      static_cast<double>(total - std::exchange(cpu_time_, total)) / CLOCKS_PER_SEC / elapsed.count();
  smooth(smoothed_use_, cores_used_);

  const std::lock_guard lock(mutex_);
  if (taken_ == allowed_) return idle;
  const double each = smoothed_use_ / count_of(taken_);
  for (uint32_t core = 0; core < idle.size(); ++core) {
    if (taken_.has(core)) idle[core] = std::min(idle[core] + each, 1.0);
  }
  return idle;
}

void Bystander::keep_terms(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "nearwire-term");
  std::unique_lock lock(mutex_);
  while (term_began_.wait(lock, stop, [this] { return term_ends_.has_value(); }) && !stop.stop_requested()) {
    term_began_.wait_until(lock, stop, Clock::time_point(*term_ends_), [this] { return wanted_ != taken_; });
    if (Clock::now() >= *term_ends_) {
      term_ends_.reset();
      wanted_ = allowed_;
      if (CpuTime(std::clock() - cpu_time_before_term_) < kTerm / 2) break_ends_ = Clock::now() + kBreak;
    }
    follow_operator();
    move_to(wanted_);
  }
}

void Bystander::follow_operator() {
  if (const Cores present = agents_affinity(); present != taken_) allowed_ = wanted_ = taken_ = present;
}

// A thread that outranks the main one, as the one that detects crashes does, must not wait behind the others.
void Bystander::move_to(const Cores& cores) {
  if (std::exchange(taken_, cores) == cores) return;
  const int niceness = getpriority(PRIO_PROCESS, getpid());
  std::error_code failed;
  for (std::filesystem::directory_iterator task("/proc/self/task", failed), end; !failed && task != end;
       task.increment(failed)) {
    const pid_t thread = std::stoi(task->path().filename());
    const Cores& own = getpriority(PRIO_PROCESS, thread) < niceness ? allowed_ : cores;
    sched_setaffinity(thread, sizeof own, reinterpret_cast<const cpu_set_t*>(&own));
  }
  pthread_setaffinity_np(timekeeper_.native_handle(), sizeof allowed_,
                         reinterpret_cast<const cpu_set_t*>(&allowed_));
}

}  // namespace nearwire::agent
