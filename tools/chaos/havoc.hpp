// Causes faults in a lab, many at once, and enters each in the timeline. The seed decides which fault comes
// when; which VM is free to be hit at that moment depends on timing.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <set>
#include <shared_mutex>
#include <vector>

#include "base/error.hpp"
#include "chaos/dice.hpp"
#include "chaos/workload.hpp"
#include "lab/lifecycle.hpp"

namespace nearwire::chaos {

class Havoc {
 public:
  Havoc(const lab::Lab& lab, const Settings& settings, Workload& workload, TimelineWriter& timeline);

  // Returns when every fault has been caused and undone, so that all VMs and hosts run.
  void wreak(const std::atomic<bool>& interrupted);

  // How often a host's agent has been ended on purpose.
  [[nodiscard]] int agent_deaths(lab::Host host);

 private:
  struct VmState {
    enum class Use { kFree, kMoving, kHeld };

    lab::Vm vm;
    lab::Host host;
    lab::Host heading_for{};  // while it moves
    Use use = Use::kFree;
    bool dead = false;     // set before a crash begins, and cleared when the VM runs again
    int endangered = 0;    // by crashes of hosts that are under way, and may yet turn out to have hit it
    bool mourned = false;  // a program of this life was reported missing

    [[nodiscard]] bool is_resting() const { return use == Use::kFree && !dead && endangered == 0; }
  };

  struct HostState {
    lab::Host host;
    bool held = false;    // by a fault of the whole host
    bool closed = false;  // no VM may arrive, leave or start
    int visitors = 0;     // migrations under way
    int long_visitors = 0;
    int starts = 0;  // and stops, of VMs or programs, under way
    int crashes = 0;
    int agent_deaths = 0;
    std::set<FaultKind> disturbances{};             // under way
    std::vector<std::set<uint32_t>*> visited_by{};  // for each, the VMs that have been here since it began
  };

  // No other fault takes the VM until this returns, or calls `let_go`.
  using Hindrance = std::function<void(lab::Vm, const std::function<void()>& let_go)>;
  using Guard = std::unique_lock<std::mutex>;

  static constexpr std::chrono::seconds kPatience{120};  // for a VM or host to become free

  static uint32_t address_of(lab::Vm vm);
  static Time time_of(const lab::Crash& crash);
  static void stay_down(Dice& dice);

  void cause(FaultKind kind, Dice dice);
  void migrate(Dice& dice, bool long_pause);
  void crash_vm(Dice& dice);
  void stop_vm(Dice& dice);
  void kill_program(Dice& dice);
  void crash_host(Dice& dice);
  void kill_agent(Dice& dice);
  void cut_off_host(Dice& dice, FaultKind kind);
  void lose_packets(Dice& dice);
  void slow_link(Dice& dice);
  void split_hosts(Dice& dice);
  void step_clock(Dice& dice);
  void stall_agents_files(Dice& dice, FaultKind kind);
  void fill_disk(Dice& dice);
  void stall_vm(Dice& dice);
  void confine_program(Dice& dice, FaultKind kind);
  // These two run `action`, and enter it in the timeline.
  void disturb(FaultKind kind, const std::vector<HostState*>& hosts, std::string note,
               const std::function<void()>& action, const QueueLog* queue = nullptr);
  void hinder_vm(Dice& dice, FaultKind kind, const Hindrance& action);
  void revive(VmState& state);

  // These wait until something suits.
  template <typename State, typename Suits>
  State& pick(Guard& guard, std::vector<State>& states, Dice& dice, const Suits& suits);
  VmState& hold_vm(Dice& dice);
  HostState& hold_host(Dice& dice, bool close);
  HostState& pick_undisturbed(Dice& dice, FaultKind kind);

  // Runs `action`, and enters a failure in the timeline. Returns whether it succeeded.
  template <typename Action>
  bool attempt(const Action& action);
  template <typename Change>
  void update(const Change& change);
  void report_missing_programs(VmState& state);
  HostState& state_of(lab::Host host) { return hosts_.at(host.number - hosts_.front().host.number); }
  [[nodiscard]] std::vector<uint32_t> addresses_on(lab::Host host) const;

  const lab::Lab& lab_;
  const Settings& settings_;
  Workload& workload_;
  TimelineWriter& timeline_;
  Time end_ = 0;

  std::shared_mutex host_crash_;  // keeps the two kinds of crash from claiming one VM
  std::mutex full_disk_;
  std::mutex mutex_;  // guards the states
  std::condition_variable changed_;
  std::vector<VmState> vms_;
  std::vector<HostState> hosts_;
};

template <typename Action>
bool Havoc::attempt(const Action& action) try {
  action();
  return true;
} catch (const std::exception& error) {
  timeline_.trouble(error.what());
  return false;
}

template <typename Change>
void Havoc::update(const Change& change) {
  const Guard guard(mutex_);
  change();
  changed_.notify_all();
}

template <typename State, typename Suits>
State& Havoc::pick(Guard& guard, std::vector<State>& states, Dice& dice, const Suits& suits) {
  std::vector<State*> suited;
  const bool found = changed_.wait_for(guard, kPatience, [&] {
    for (State& state : states) {
      if (suits(state)) suited.push_back(&state);
    }
    return !suited.empty();
  });
  if (!found) base::fail("nothing became free to take a fault");
  return *dice.one_of(suited);
}

}  // namespace nearwire::chaos
