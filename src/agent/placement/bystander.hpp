// Keeps the agent's own threads off the cores that are homes, even if that leaves them only one.
//
// The agent's jobs take milliseconds and outrank the programs, and a thread at home can neither preempt them
// nor go elsewhere. But the agent must never be late for long. So it stands aside only for a short term,
// which each plan renews while the cores that it has are enough. journal/the-agent-and-the-tail.md has the
// measurements.
#pragma once

#include <chrono>
#include <condition_variable>
#include <ctime>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "protocol/wire/home.hpp"

namespace nearwire::agent {

class Bystander {
 public:
  // `homes` must be in order. An affinity that an operator gives the agent stays the bound.
  void avoid(std::span<const uint32_t> homes);
  // Adds what the agent has used of the spare cores to each core's share of idle time. They are kept for it,
  // so a plan must not give up a home when it uses them.
  [[nodiscard]] std::vector<double> as_if_idle(std::vector<double> idle);

 private:
  using Clock = std::chrono::steady_clock;

  void keep_terms(const std::stop_token& stop);
  void follow_operator();
  void move_to(const wire::Cores& cores);

  Clock::time_point measured_at_;
  std::clock_t cpu_time_ = 0;
  double cores_used_ = 0;  // between the last two plans
  double smoothed_use_ = 0;

  std::mutex mutex_;  // over the rest
  std::condition_variable_any term_began_;
  wire::Cores allowed_;  // the affinity that the agent would have by itself
  wire::Cores taken_;    // the one that it was last given here
  wire::Cores wanted_;   // the one that it is about to be given
  std::optional<Clock::time_point> term_ends_;
  std::clock_t cpu_time_before_term_ = 0;
  Clock::time_point break_ends_;
  // It may run on any core, so it ends a term even if a real-time thread has taken the agent's only one.
  // It also begins each term, since a thread that moved itself to such a core would be stuck with the mutex.
  std::jthread timekeeper_;
};

}  // namespace nearwire::agent
