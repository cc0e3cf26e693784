// Whether a Go program's goroutines compute side by side. Such a program must get its threads and cores at
// once, so it has no solo (solo.hpp), no held wake-ups and no home.
//
// On one thread, a computation looks the same whether or not it could spread, and most cannot. So it only
// starts a trial, in which the runtime is left alone. The monitor then compares the CPU time between two
// writes with the time that has passed. Threads that only queue for cores gain nothing, and do not count.
//
// It makes no system call, so tests can drive it. Times are those of `rough_now`. The measurements are in
// journal/go-that-fans-out.md.
#pragma once

#include "guest/sys/deadline.hpp"
#include "guest/sys/lock.hpp"

namespace nearwire::front {

class FanOuts {
 public:
  // Computations of the first length count if they are usual, and those of the second even if they are rare.
  static constexpr int64_t kShort = 250 * guest::kMicrosecond;
  static constexpr int64_t kLong = guest::kMillisecond;
  static constexpr int64_t kTrial = 200 * guest::kMillisecond;
  // A verdict stands for this long, and so much time passes between two trials.
  static constexpr int64_t kMemory = 4 * guest::kSecond;

  [[nodiscard]] bool are_likely(int64_t now) const { return short_.holds(now) || long_.holds(now); }
  // A long computation has just been noticed. The threads that it gets may need other cores.
  [[nodiscard]] bool may_be_starting(int64_t now) const { return long_.is_fresh(now); }

  // One thread has computed for this long between two calls.
  void note_computation(int64_t length, int64_t now) {
    constexpr int kTurnsForEach = 4;
    constexpr int kMost = 4 * kTurnsForEach;
    if (length <= kShort || are_likely(now) || may_be_collection(length, now)) return;
    if (length > kLong) long_.suspect(now);
    usualness_ = std::min(usualness_ + kTurnsForEach, kMost);
    if (usualness_ == kMost) short_.suspect(now);
  }
  void note_turn() {
    if (usualness_ > 0) --usualness_;
  }

  void note_write() {
    if (!has_written_.load()) has_written_.store_release(true);
  }
  // The collector spreads its work too, but sees to its own threads.
  void note_collection(int64_t now) { collected_at_.store_release(now); }

  // For the monitor, before each nap or rest. `at_work()` counts the other threads that are awake, and
  // `cpu_time()` gives the whole process's.
  template <typename AtWork, typename CpuTime>
  void sample(int64_t now, AtWork at_work, CpuTime cpu_time) {
    constexpr int64_t kLongestSpan = 10 * guest::kMillisecond;
    if (!short_.is_open(now) && !long_.is_open(now)) {
      span_began_at_ = 0;
      return;
    }
    const bool is_idle = at_work() <= 0;
    const int64_t span = now - span_began_at_;
    const bool has_written = has_written_.exchange(false);
    if (span_began_at_ == 0 ? is_idle : !is_idle && !has_written && span < kLongestSpan) return;
    const int64_t before = std::exchange(cpu_time_, cpu_time());
    if (std::exchange(span_began_at_, is_idle ? 0 : now) != 0 && !may_be_collection(span, now))
      vote(span, cpu_time_ - before, now);
  }

 private:
  // On computations of one length. A race loses only a little of its record.
  class Verdict {
   public:
    [[nodiscard]] bool holds(int64_t now) const { return now < holds_until_.load(); }
    [[nodiscard]] bool is_open(int64_t now) const { return now - suspected_at_.load() < kTrial; }
    [[nodiscard]] bool is_fresh(int64_t now) const { return now - suspected_at_.load() < kLong; }

    void suspect(int64_t now) {
      suspected_at_.store_release(now);
      // Computations that stop for a trial and return at once were spinning for another thread.
      if (!has_votes_.load() && now - holds_until_.load() < kTrial / 2)
        return holds_until_.store_release(now + kMemory / 4);
      if (now < next_trial_at_.load()) return;
      next_trial_at_.store_release(now + kMemory);
      holds_until_.store_release(now + kTrial);
      has_votes_.store_release(false);
    }

    void vote(bool has_spread, int64_t now) {
      constexpr int kLargestLead = 4;
      if (!is_open(now)) return;
      has_votes_.store_release(true);
      lead_ = std::clamp(lead_ + (has_spread ? 1 : -1), -kLargestLead, kLargestLead);
      if (has_spread && lead_ > 0) holds_until_.store_release(now + kMemory);
      if (lead_ == -kLargestLead) holds_until_.store_release(0);
    }

   private:
    guest::Atomic<int64_t> holds_until_{};
    guest::Atomic<int64_t> suspected_at_{};
    guest::Atomic<int64_t> next_trial_at_{};
    guest::Atomic<bool> has_votes_{};  // since the last trial began
    int lead_ = 0;                     // of the computations that spread, over those that did not
  };

  void vote(int64_t span, int64_t work, int64_t now) {
    const bool has_spread = work - span >= std::max(span / 2, kShort);
    if (work > kShort) short_.vote(has_spread, now);
    if (work > kLong) long_.vote(has_spread, now);
  }

  [[nodiscard]] bool may_be_collection(int64_t length, int64_t now) const {
    constexpr int64_t kUsualCollection = 10 * guest::kMillisecond;
    return now - collected_at_.load() < length + kUsualCollection;
  }

  Verdict short_;
  Verdict long_;
  alignas(64) int usualness_ = 0;  // it rises with each computation, and falls with each turn
  guest::Atomic<bool> has_written_{};
  guest::Atomic<int64_t> collected_at_{};
  int64_t span_began_at_ = 0;  // at the last write, or as threads set to work. It is 0 while none works
  int64_t cpu_time_ = 0;       // at that time
};

}  // namespace nearwire::front
