// When one thread does all the work of a Go program, and the wake-ups that it has made for others stay held.
//
// Go counts a thread whose wake-up is held as one that is looking for work, and wakes no other. So the
// soloist runs every goroutine itself and sleeps in the runtime's poll, as an event loop would. A turn is
// its work from one poll to the next. The runtime's monitor thread looks on, with help from the agent
// (protocol/wire/vigil.hpp). The solo ends
//
// - when another thread wakes, or the soloist waits for one, so no lock or collection waits for a held one;
// - when a turn is long or the program uses most of a core, so more threads come when they would help;
// - before a timer is due, since the soloist leaves some timers to the thread that seems to be looking; and
// - after kLongest, whatever else happens.
//
// It makes no system call, so tests can drive it. Times are those of `rough_now`. The measurements are in
// journal/go-on-one-thread.md and journal/one-look-for-the-host.md.
#pragma once

#include "front/loader/fan_outs.hpp"
#include "guest/sys/deadline.hpp"
#include "guest/sys/lock.hpp"

namespace nearwire::front {

class Solo {
 public:
  static constexpr int64_t kLongestTurn = guest::kMillisecond;
  static constexpr int64_t kBetweenLooks = 3 * guest::kMillisecond;
  static constexpr int64_t kLongestSleep = 10 * guest::kMillisecond;  // then the monitor may rest too
  static constexpr int64_t kLongestNap = 50 * guest::kMillisecond;    // stands for both, under a vigil
  static constexpr int64_t kLongest = 250 * guest::kMillisecond;
  // A solo ends once it has used kMostExcess more than this share of a core. The kernel counts in ticks.
  static constexpr int64_t kMostPercent = 70;
  static constexpr int64_t kMostExcess = 4 * guest::kMillisecond;
  // None begins while the program uses more than this, since the work would not fit one thread.
  static constexpr int64_t kMostPercentBefore = 125;

  // Gives the CPU time that a thread has used.
  using ThreadClock = int64_t (*)(const void* thread);
  explicit constexpr Solo(ThreadClock clock) : clock_(clock) {}

  // Before the runtime's poll that may sleep for `timeout`. Returns whether wake-ups may stay held.
  // If not, the caller calls `end`. `is_alone()` says whether every other thread but the monitor is waiting.
  template <typename IsAlone>
  bool begin_sleep(const void* thread, int64_t timeout, int64_t now, IsAlone is_alone) {
    if (is_large_.load()) return doubt(), false;
    // Half, since the clock may be slow.
    const int64_t due_at = timeout == guest::Deadline::kNever ? timeout : now + timeout / 2;
    const int64_t soonest = std::min(due_at, timer_due_at_.load());
    timer_due_at_.store_release(soonest <= now ? due_at : soonest);
    polled_at_.store_release(now);
    sleeps_.store_release(true);
    if (soloist_.exchange(thread) != thread) return clocked_at_.store_release(0), false;
    if (soonest < std::max(now + kBetweenLooks, next_look_at_.load()) || is_barred(now)) return false;
    overloads_.record(true, now);
    fan_outs_.note_turn();
    return is_on_.exchange(true) || is_alone();
  }

  // After that poll, and at each one that does not sleep.
  void begin_turn(const void* thread, int64_t now) {
    if (soloist_.load() != thread) return;
    polled_at_.store_release(now);
    end_silence(thread, now);
    sleeps_.store_release(false);
  }

  // For any thread that is at work. True, once, if it is the soloist and its turn has become too long.
  bool overruns(const void* thread, int64_t now) {
    if (soloist_.load() != thread || sleeps_.load()) return false;
    fan_outs_.note_computation(end_silence(thread, now), now);
    if (!has_long_turn(now)) return false;
    doubt();
    return true;
  }

  // A thread is about to wait for another. It may be for a lock that the soloist holds.
  void note_wait() {
    if (!sleeps_.load()) doubt();
  }

  // Wake-ups may not stay held past the next poll that sleeps.
  void doubt() {
    if (soloist_.load() != nullptr) soloist_.store(nullptr);
  }
  [[nodiscard]] bool may_play(const void* thread, int64_t now) const {
    return soloist_.load() == thread && !is_barred(now);
  }
  // The program has lately needed more than one thread.
  [[nodiscard]] bool is_barred(int64_t now) const {
    return !overloads_.allows(now) || fan_outs_.are_likely(now);
  }
  FanOuts& fan_outs() { return fan_outs_; }

  // Returns whether there was a solo.
  bool end() { return is_on_.load() && is_on_.exchange(false); }
  [[nodiscard]] bool is_on() const { return is_on_.load(); }
  [[nodiscard]] int64_t polled_at() const { return polled_at_.load(); }

  // At each of the monitor's naps. `cpu_time()` gives the whole process's.
  template <typename CpuTime>
  void weigh(int64_t now, CpuTime cpu_time) {
    if (now - weighed_at_ < kLongestNap / 2) return;
    const int64_t before = std::exchange(cpu_time_, cpu_time());
    is_large_.store(100 * (cpu_time_ - before) >
                    kMostPercentBefore * (now - std::exchange(weighed_at_, now)));
  }

  // The monitor's part in one solo.
  class Watch {
   public:
    Watch(Solo& solo, int64_t now) : solo_(solo), began_at_(now) {}
    ~Watch() { solo_.next_look_at_.store_release(0); }
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;

    // For how long the solo may go on until the next look, or 0. `cpu_time` is the whole process's. With
    // `has_vigil`, the agent will call for a look if a turn runs long.
    int64_t look(int64_t now, int64_t cpu_time, bool has_vigil = false) {
      const int64_t excess = cpu_time - (now - began_at_) * kMostPercent / 100;
      least_excess_ = std::min(least_excess_, excess);
      if (excess - least_excess_ > kMostExcess) return solo_.overloads_.record(false, now), 0;
      if (solo_.overruns(now) || now - solo_.polled_at() >= (has_vigil ? kLongestNap : kLongestSleep))
        return 0;
      const int64_t due_at = solo_.timer_due_at_.load();
      const int64_t left = std::min(began_at_ + kLongest, due_at) - now;
      if (left < kBetweenLooks) return 0;
      const int64_t nap = has_vigil ? std::min(left, kLongestNap) : kBetweenLooks;
      // Either the soloist sees this, or its new timer is seen here.
      solo_.next_look_at_.store(now + nap);
      return solo_.timer_due_at_.load() >= now + nap ? nap : 0;
    }

   private:
    Solo& solo_;
    int64_t began_at_;
    int64_t least_excess_ = INT64_MAX;
  };

 private:
  // For how long the soloist has computed since its last call. A wait for a core does not count.
  [[nodiscard]] int64_t silence(int64_t cpu_time, int64_t now) const {
    const int64_t seen_at = seen_at_.load();
    return std::min(now - seen_at, cpu_time - clocked_.load() - (seen_at - clocked_at_.load()));
  }

  // Returns its length, or 0 if it is too short to be worth a reading of the clock.
  int64_t end_silence(const void* thread, int64_t now) {
    int64_t length = 0;
    if (now - clocked_at_.load() > FanOuts::kShort) {
      const int64_t cpu_time = clock_(thread);
      length = silence(cpu_time, now);
      clocked_.store_release(cpu_time);
      clocked_at_.store_release(now);
    }
    seen_at_.store_release(now);
    return length;
  }

  [[nodiscard]] bool has_long_turn(int64_t now) const {
    return !sleeps_.load() && now - polled_at() > kLongestTurn;
  }

  // For the monitor.
  bool overruns(int64_t now) {
    if (!has_long_turn(now)) return false;
    const void* soloist = soloist_.load();
    if (soloist != nullptr) fan_outs_.note_computation(silence(clock_(soloist), now), now);
    doubt();
    return true;
  }

  FanOuts fan_outs_;
  ThreadClock clock_;
  guest::Atomic<const void*> soloist_{};  // the last thread to sleep in the poll, unless its turn is in doubt
  guest::Atomic<bool> is_on_{};
  guest::Atomic<bool> sleeps_{};
  guest::Atomic<int64_t> polled_at_{};
  guest::Atomic<int64_t> seen_at_{};       // the soloist's last call
  guest::Atomic<int64_t> clocked_at_{};    // the last call at which its CPU time was read
  guest::Atomic<int64_t> clocked_{};       // that reading
  guest::Atomic<int64_t> timer_due_at_{};  // the soonest end of any poll's timeout, until that has passed
  guest::Atomic<int64_t> next_look_at_{};
  guest::Atomic<bool> is_large_{};
  int64_t weighed_at_ = 0;
  int64_t cpu_time_ = 0;      // at that time
  guest::Backoff overloads_;  // a race loses only a little of its record
};

}  // namespace nearwire::front
