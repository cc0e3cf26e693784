// A process's home: the few cores on which its ring-serving threads run.
//
// The agent chooses homes (agent/placement/planner.hpp) and the guest's threads move themselves
// (guest/link/home.hpp). This part of the mailbox is all that passes between them. A home is only advice, so
// a torn or forged value can cost that one process some speed. A count of turns weighs only as much as the
// CPU time that the process has really used.
#pragma once

#include <sched.h>

#include <array>
#include <cstdint>

#include "protocol/channel/atomic.hpp"

namespace nearwire::wire {

// A set of cores, laid out as sched_setaffinity takes it. A machine with more cores gets no homes.
struct Cores {
  static constexpr uint32_t kMost = 1024;

  std::array<uint64_t, kMost / 64> words{};

  [[nodiscard]] bool has(uint32_t core) const { return (words[core / 64] >> core % 64 & 1) != 0; }
  void add(uint32_t core) { words[core / 64] |= uint64_t{1} << core % 64; }

  static Cores only(uint32_t core) {
    Cores cores;
    cores.add(core);
    return cores;
  }

  Cores operator&(const Cores& other) const {
    Cores both;
    for (size_t word = 0; word < words.size(); ++word) both.words[word] = words[word] & other.words[word];
    return both;
  }
  bool operator==(const Cores& other) const {
    uint64_t different = 0;
    for (size_t word = 0; word < words.size(); ++word) different |= words[word] ^ other.words[word];
    return different == 0;
  }
  [[nodiscard]] bool empty() const { return *this == Cores{}; }
  [[nodiscard]] bool lies_within(const Cores& other) const { return (*this & other) == *this; }
};

// As an affinity, it gives a thread its whole cpuset, now and after each change to that.
constexpr Cores kEveryCore = [] {
  Cores cores;
  cores.words.fill(~uint64_t{0});
  return cores;
}();

// A thread's policy, laid out as sched_setattr takes it.
struct Policy {
  // At home a turn is cut short after so many nanoseconds if others wait. Linux before 6.12 ignores this.
  static constexpr uint64_t kSliceAtHome = 250'000;

  uint32_t size = sizeof(Policy);
  uint32_t kind = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t niceness = 0;
  uint32_t priority = 0;
  uint64_t slice = 0;  // the kernel takes 0 for its default, and never reports it
  uint64_t unused[2]{};

  // Undoes what a home has set, and keeps what others have. False if that is no change.
  bool leave_home() {
    if (kind != SCHED_BATCH && (kind != SCHED_OTHER || slice != kSliceAtHome)) return false;
    kind = SCHED_OTHER;
    slice = 0;
    return true;
  }
};

struct Home {
  static constexpr uint8_t kThreaded = 1;    // several of its threads use rings
  static constexpr uint8_t kUnconfined = 2;  // `allowed` was its whole cpuset, and must follow that
  // In nanoseconds. A guest reviews its home at its first turn after each.
  static constexpr int64_t kReviewInterval = 10'000'000;

  // The agent raises this each time that it plans, whether or not `cores` changed. It is 0 while no agent
  // places the process. A guest that sees it stand still for a second takes the agent for dead.
  channel::Atomic<uint32_t> plan;
  channel::Atomic<uint32_t> plan_seen;   // guest: the last `plan` that a thread met as it waited for rings
  channel::Atomic<uint32_t> turns;       // guest: counts its threads' turns, and wraps
  channel::Atomic<uint8_t> is_overfull;  // agent: the host has no cores to spare, so leaving gains nothing
  channel::Atomic<uint8_t> traits;       // guest: those above
  channel::Atomic<uint16_t> reviews;     // guest: counts those, and wraps
  Cores cores;                           // agent: the home. It is empty if the process has none
  Cores allowed;                         // guest: the affinity that its threads have without a home
  Cores taken;                           // guest: the affinity that it has given some threads, or empty
  Cores seats;                           // guest: the cores that are each the whole affinity of some thread
};

}  // namespace nearwire::wire
