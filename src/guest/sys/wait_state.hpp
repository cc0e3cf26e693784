// What a thread remembers from one wait to the next.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "guest/sys/stream_account.hpp"

namespace nearwire::guest {

// The rule for spinning: a thread spins only with CPU time that spinning has saved.
//
// A spin that ends in news has saved a sleep and its wake-up, and earns their cost as credit. Every spin pays
// for the time that it took. Each wait also earns a small allowance, so that a thread tries again now and
// then. The allowance grows after a large batch of events, because two busy loops that sleep fall into taking
// turns with whole batches, and each then waits for as long as the other works. So a thread never uses more
// CPU than one that always sleeps, but for that allowance. All times are in nanoseconds. The measurements are
// in journal/one-rule-for-waiting.md and journal/busy-loops-in-step.md.
class SpinAccount {
 public:
  // The least CPU time that a sleep and its wake-up were measured to take, both sides counted.
  static constexpr int32_t kSleepCost = 5'000;
  // What they take if the core goes idle meanwhile. Only a wait for a few connections earns this much: their
  // peers wait for each answer, whereas a steady stream of requests on many would keep a core spinning.
  static constexpr int32_t kIdleSleepCost = 20'000;
  static constexpr uint32_t kFewConnections = 4;
  static constexpr int32_t kAllowance = kSleepCost / 40;
  // Each event past a small batch adds about a fifth of what a request and its reply cost a server on TCP.
  static constexpr uint32_t kSmallBatch = 8;
  static constexpr int32_t kForAnEvent = 1'000;
  // Long enough for the answer of a peer that has to be woken first. A large batch can double it.
  static constexpr int32_t kLongestSpin = 12 * kSleepCost;
  static constexpr int32_t kMostCredit = 8 * kLongestSpin;

  // For how long this wait may spin. With little credit it tries only if its peer is awake, as it is when it
  // spins too. That is how two threads that have been sleeping find their way back to spinning.
  [[nodiscard]] int32_t budget(bool peer_is_awake) const {
    if (credit_ < (peer_is_awake ? kSleepCost : kLongestSpin)) return 0;
    return std::min(credit_, kLongestSpin + for_batch());
  }

  // Once for each wait that found nothing at first, whether or not it spun. `saved` is the cost of a sleep,
  // or 0.
  void settle(int32_t spun, int32_t saved) {
    credit_ = std::clamp(credit_ + kAllowance + for_batch() - spun + saved, 0, kMostCredit);
    forget_batch();
  }

  // For each wait that reports some.
  void count_events(long count) { events_ += count; }
  [[nodiscard]] bool has_large_batch() const { return events_ > kSmallBatch; }
  void forget_batch() { events_ = 0; }

 private:
  [[nodiscard]] int32_t for_batch() const {
    constexpr uint32_t kLargestBatch = kSmallBatch + kLongestSpin / kForAnEvent;
    return static_cast<int32_t>(std::clamp(events_, kSmallBatch, kLargestBatch) - kSmallBatch) * kForAnEvent;
  }

  int32_t credit_ = 0;
  uint32_t events_ = 0;  // since the last `settle`
};

// The same rule for yielding. A yield that ends in news has saved a sleep and its wake-up. One that does not
// has cost about half of that.
class YieldAccount {
 public:
  // News comes faster than the threads on its core take their turns.
  [[nodiscard]] bool is_in_credit() const { return credit_ > 0; }
  // With no credit, one wait in kBetweenTries still yields.
  bool allows_yield() { return is_in_credit() || ++waits_ % kBetweenTries == 0; }
  void settle(bool saved_a_sleep) {
    credit_ = std::clamp<int>(credit_ + (saved_a_sleep ? 2 : -1), -2, kMostCredit);
  }

 private:
  static constexpr int kBetweenTries = 16;
  static constexpr int kMostCredit = 8;

  int8_t credit_ = 0;
  uint8_t waits_ = 0;
};

// Keeps a thread from a shortcut that has been going wrong. Each failure bars the shortcut for four times as
// long as the last did, and about ninety successes undo one such step. So it stays in use while it fails less
// than once in ninety tries, and is otherwise tried every few seconds.
class Backoff {
 public:
  static constexpr int64_t kShortestBar = 500'000;
  static constexpr int64_t kLongestBar = kShortestBar << 14;

  [[nodiscard]] bool allows(int64_t now) const { return now >= barred_until_; }

  void record(bool succeeded, int64_t now) {
    if (!succeeded) {
      bar_ = std::clamp(bar_ * 4, kShortestBar, kLongestBar);
      barred_until_ = now + bar_;
    } else if (bar_ > kShortestBar / 4) {
      bar_ -= bar_ / 64;
    }
  }

 private:
  int64_t barred_until_ = 0;
  int64_t bar_ = 0;
};

// The bells that a thread has put off ringing. See link/waking.hpp.
struct HeldBells {
  static constexpr uint32_t kMost = 14;

  bool is_event_loop;        // its last wait was an epoll_wait, so another should follow soon
  uint8_t epochs_of_bulk;    // since its last wait. See socket/pace.cpp
  uint16_t count;            // of `mappings`
  uint16_t mappings[kMost];  // by index
  int64_t since;             // when the first of them was put off
  Backoff overruns;
};

// When a blocking thread takes a seat, and when it gives that up (link/home.hpp).
//
// Two threads that take turns on one connection need only one core between them. Each wake-up there is a
// switch, where on two cores it has to rouse an idle one or queue behind a stranger. So a thread tries a seat
// once it keeps sleeping briefly for the same ring, and stays while its wake-ups take under half as long as
// they did before. They do not if the peer sits elsewhere or works on after its write, or if others need the
// core. Times are in nanoseconds. The measurements are in journal/seats.md.
class SeatAccount {
 public:
  // Tries begin only as an epoch does. Both ends read one clock, so they try together.
  static constexpr int kEpochShift = 23;
  static constexpr int kMostFailures = 9;  // each doubles the epochs between tries
  // A quicker exchange does better to spin on two cores, and a slower one has little to gain.
  static constexpr int64_t kShortestRound = 15'000;
  static constexpr int64_t kLongestRound = 1'000'000;

  // For each sleep that ended at `now`, when the ring's bytes had waited for `delay`.
  // Returns whether the thread should be seated from now on.
  bool record(const void* ring, int64_t delay, int64_t now, bool is_seated) {
    const int64_t before = std::exchange(woke_at_, now);
    const bool takes_turns =
        std::exchange(ring_, ring) == ring && now - before >= kShortestRound && now - before < kLongestRound;
    if (is_seated) return keeps_seat(takes_turns && delay < usual_delay_ / 2, delay);
    usual_delay_ += (std::min(delay, kLongestRound / 8) - usual_delay_) / kStreak;
    streak_ = takes_turns ? std::min(streak_ + 1, kStreak) : streak_ / 2;
    const int shift = kEpochShift + failures_;
    if (streak_ < kStreak || now >> shift == before >> shift) return false;
    credit_ = kFirstCredit;
    return true;
  }

  // The thread sleeps for single rings, and has not yet tried seats often enough to rule them out.
  [[nodiscard]] bool is_promising() const { return ring_ != nullptr && failures_ < kMostFailures / 2; }
  [[nodiscard]] int64_t woke_at() const { return woke_at_; }
  // A stream uses its seat though it may never sleep.
  void note_use(int64_t now) { woke_at_ = now; }

 private:
  static constexpr int kStreak = 16;
  // A newcomer has less credit than a pair that has sat for a while, so it is the one that leaves.
  static constexpr int kFirstCredit = 24;
  static constexpr int kMostCredit = 128;

  bool keeps_seat(bool was_quick, int64_t delay) {
    const int loss = delay < kLongestRound / 2 ? 3 : 12;
    credit_ = std::min(credit_ + (was_quick ? 1 : -loss), kMostCredit);
    if (credit_ >= kMostCredit) failures_ = 0;
    if (credit_ >= 0) return true;
    failures_ = std::min(failures_ + 1, kMostFailures);
    streak_ = 0;
    return false;
  }

  const void* ring_ = nullptr;  // that it last slept for
  int64_t woke_at_ = 0;
  int64_t usual_delay_ = 0;  // a moving mean, from while it had no seat
  int streak_ = 0;           // of sleeps that were turns of one exchange
  int credit_ = 0;
  int failures_ = 0;  // tries since it last sat for long
};

struct Thread;

// A thread's part in its process's home. See link/home.hpp.
struct HomeState {
  static constexpr int16_t kNoSeat = -1;

  int64_t turn_began_at;
  int64_t review_at;     // when to look at the agent's plan again. It is 0 until the first turn
  int64_t away_until;    // it keeps out of the home until then, after a late turn
  uint32_t turns;        // since it last told the agent
  uint32_t plan;         // the last that it has seen
  int32_t placed_id;     // the thread's id while the guest has narrowed its affinity, and otherwise 0
  uint32_t born_in;      // the household's stay during which `parent` started it
  const Thread* parent;  // if it was started at home, until it has been placed or released
  int16_t seat;          // while it is placed: a core, or kNoSeat if it is at the process's home
  bool is_seated;        // as far as it knows. Another thread may have released it since its last review
  bool has_company;      // other threads of its process use rings too, as of its last review
  uint8_t wakings;       // of peers, since it last looked at the clock for them
};

struct SavedArray;

// For wait/event_buffer.hpp. The next thread to have the record keeps it.
struct EventMemory {
  void* start;
  size_t bytes;
  SavedArray* saved_array;
};

struct WaitState {
  SpinAccount spin;
  YieldAccount yields;
  bool has_woken_peer;  // since its last wait
  bool polls_loosely;   // its epoll_wait with no timeout may leave the kernel's events until they are due
  uint8_t deaf_sleeps;  // in a row, in poll, for want of a free BellSet
  bool is_accepting;    // on `accepts_on`. These four are under process_lock (process/listening.hpp)
  bool is_dislodging;   // the threads that accept on `dislodges_from`
  int accepts_on;
  int dislodges_from;
  int reserved_number;  // or -1, while it `claims_number`. See process/reserved_numbers.hpp
  int last_companion;   // one more than the descriptor, of which the next is known (link/companions.hpp)
  bool has_common_companion;
  bool claims_number;
  uint64_t last_sleep;  // in ticks
  EventMemory events;
  HeldBells held;
  HomeState home;
  SeatAccount seat;
  StreamAccount stream;
  Backoff sleeps_for_room;  // see socket/pace.hpp
};

}  // namespace nearwire::guest
