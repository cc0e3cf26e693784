// Gives the host's processes their homes (protocol/wire/home.hpp): measures them ten times a second, asks the
// planner, and writes its answers in their mailboxes.
#pragma once

#include <asio/steady_timer.hpp>
#include <functional>
#include <map>

#include "agent/placement/bystander.hpp"
#include "agent/placement/idle_meter.hpp"
#include "agent/placement/planner.hpp"
#include "protocol/wire/home.hpp"

namespace nearwire::agent {

class Homes {
 public:
  // Runs a job on the thread of the process's own VM, since the process decides how long it takes.
  using Aside = std::function<void(std::function<void()>)>;

  explicit Homes(asio::io_context& loop) : timer_(loop) {}

  // Before the first `add`.
  void set_enabled(bool enabled) { is_enabled_ = enabled; }
  // Keeps the agent off an earlier worker's homes, until it has made a plan of its own.
  void keep_off(std::span<const uint32_t> cores) { bystander_.avoid(cores); }

  // `shared` must stay mapped until `remove`, which ends the process's placement.
  void add(wire::Home& shared, pid_t process, Aside aside);
  void remove(wire::Home& shared);
  // For an agent that stops, and may have no successor. Only the busy event loops of a loaded host keep their
  // homes, which they leave after a second of its silence. It takes a few hundredths of a second.
  void remove_all_but_busy();

  // The cores that are some process's home, in order.
  [[nodiscard]] std::vector<uint32_t> cores_in_use() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Household {
    wire::Home* shared = nullptr;
    pid_t process = 0;
    Aside aside;
    Dweller dweller;
    double cpu_seconds = 0;              // at the last plan, or 0 if it was not measured then
    uint32_t turns = 0;                  // the guest's count at the last plan
    uint16_t reviews = 0;                // the guest's count when the agent last looked
    Clock::time_point reviewed_at{};     // when the agent saw that change
    double cpu_seconds_when_silent = 0;  // or 0 if it was not measured since
  };

  void begin_planning();
  void keep_home(Household& household) const;
  [[nodiscard]] double share_of_cores_used() const;
  void suspend_all();
  void await_plan();
  void plan();
  void publish_plan();
  [[nodiscard]] bool measure(Household& household, double seconds) const;
  static void release_if_computing(Household& household, Clock::time_point now);
  static void evict(Household& household);
  static void release(Household& household);

  asio::steady_timer timer_;
  std::map<wire::Home*, Household> households_;
  std::map<decltype(wire::Cores::words), Planner> planners_;  // by the cores that their processes may use
  std::vector<Household*> watched_;  // those with seats or with cores of their own, as of the last plan
  IdleMeter idle_;
  Bystander bystander_;
  bool is_enabled_ = false;
  uint32_t plan_ = 1;
  Clock::time_point planned_at_;
};

}  // namespace nearwire::agent
