// The guest cannot call libc's clock, and the kernel's costs a system call. So it learns how fast its own
// runs from two readings of the kernel's, and then only compares the two about once a second. They disagree
// once the process has been restored on another machine, and it then learns the rate again.
#include "guest/sys/deadline.hpp"

#include <bit>

#include "guest/sys/lock.hpp"

namespace nearwire::guest {
namespace {

constexpr int kRateShift = 24;
// The rate is kept once the readings are this many times further apart than they took. As much is then taken
// off it, for the 0.05% by which the kernel may speed up its clock.
constexpr uint64_t kPrecision = 1024;
// The clocks agree while they differ by no more than one part in so many.
constexpr uint64_t kTolerance = 64;

// The kernel's clock, which was read while the guest's stood between `before` and `after`.
struct Reading {
  uint64_t before;
  int64_t time;
  uint64_t after;

  [[nodiscard]] uint64_t took() const { return after - before; }
};

// A reading in one word, so that threads need no lock. Each half counts in units of a millisecond or less.
struct Comparison {
  static constexpr int kShift = 20;
  static constexpr uint32_t kLasts = Clock::kSlack >> kShift;

  static Comparison of(const Reading& reading) {
    return {static_cast<uint32_t>(reading.after >> kShift), static_cast<uint32_t>(reading.time >> kShift)};
  }
  // Another thread's reading may be a little later than `now`.
  [[nodiscard]] bool is_recent(uint64_t now) const {
    return static_cast<uint32_t>(now >> kShift) - ticks + kLasts <= 2 * kLasts;
  }

  uint32_t ticks;
  uint32_t time;
};

Reading first_reading;
Atomic<uint64_t> known_rate;  // nanoseconds a tick, shifted by kRateShift. 0 until it is precise
Atomic<uint64_t> last_comparison;
// When the clocks were last found to disagree, and the earliest reading that the kernel's clock then bore
// out.
Atomic<uint64_t> restarted_at;
Atomic<uint64_t> believed_from;

// A reading that was interrupted would pass for a disagreement.
Reading read_clock(int tries = 1) {
  Reading best{0, 0, UINT64_MAX};
  for (; tries > 0; --tries) {
    const Reading next{checked_ticks(), exact_now(), ticks_now()};
    if (next.took() < best.took()) best = next;
  }
  return best;
}

bool is_precise(const Reading& first, const Reading& second, uint64_t precision) {
  return (second.after - first.before) / precision > first.took() + second.took();
}

// Never more than the true rate.
uint64_t rate_between(const Reading& first, const Reading& second) {
  auto time = static_cast<uint64_t>(std::max<int64_t>(second.time - first.time, 0));
  uint64_t ticks = second.after - first.before;
  for (; time >> (63 - kRateShift) != 0; time /= 2) ticks /= 2;
  const uint64_t rate = (time << kRateShift) / (ticks + 1);
  return rate - rate / kPrecision;
}

// Spins for about half a microsecond for each unit of `precision`.
uint64_t measure_rate_now(uint64_t precision) {
  const Reading first = read_clock(3);
  for (Reading second = first;; second = read_clock(3)) {
    if (is_precise(first, second, precision)) return rate_between(first, second);
    const uint64_t until = second.after + precision * first.took();
    while (checked_ticks() < until) __builtin_ia32_pause();
  }
}

void compare_clocks(Comparison last) {
  constexpr uint64_t kRounding = 4;
  const uint64_t known = known_rate.load();
  const uint64_t rate = known != 0 ? known : measure_rate_now(2 * kTolerance);
  const Reading reading = read_clock(2);
  const Comparison next = Comparison::of(reading);
  const uint64_t expected = uint64_t{next.ticks - last.ticks} * rate >> kRateShift;
  const int64_t passed = static_cast<int32_t>(next.time - last.time);
  if (passed - expected + expected / kTolerance + kRounding > 2 * (expected / kTolerance + kRounding)) {
    const uint64_t new_rate = std::max<uint64_t>(measure_rate_now(kPrecision), 1);
    const uint64_t ticks = (std::max<int64_t>(passed, 0) << kRateShift) / new_rate << Comparison::kShift;
    restarted_at.store(ticks_now());
    believed_from.store(reading.before - std::min(ticks, reading.before));
    known_rate.store(new_rate);
  } else if (uint64_t none = 0; known == 0 && is_precise(first_reading, reading, kPrecision)) {
    known_rate.compare_exchange(none, rate_between(first_reading, reading));
  }
  last_comparison.store(std::bit_cast<uint64_t>(next));
}

uint64_t present_rate() {
  const auto last = std::bit_cast<Comparison>(last_comparison.load());
  if (!last.is_recent(checked_ticks())) compare_clocks(last);
  if (const uint64_t known = known_rate.load()) return known;
  const Reading second = read_clock();
  const uint64_t rate = rate_between(first_reading, second);
  if (is_precise(first_reading, second, kPrecision)) known_rate.store(rate);
  return rate;
}

}  // namespace

void start_clock() {
  first_reading = read_clock();
  last_comparison.store(std::bit_cast<uint64_t>(Comparison::of(first_reading)));
}

int64_t time_since(uint64_t ticks) {
  const uint64_t rate = present_rate();
  const uint64_t start = ticks >= believed_from.load() ? ticks : restarted_at.load();
  const auto passed = static_cast<int64_t>(ticks_now() - start);
  return passed <= 0 ? 0 : static_cast<int64_t>(static_cast<__uint128_t>(passed) * rate >> kRateShift);
}

// The rate is too low by up to two parts in kPrecision.
uint64_t ticks_ago(int64_t nanoseconds) {
  const uint64_t microseconds = std::max<int64_t>(nanoseconds, 0) / kMicrosecond;
  const uint64_t ticks = microseconds * ((kMicrosecond << kRateShift) / (present_rate() + 1));
  const uint64_t now = ticks_now();
  return now - std::min(now, ticks - 2 * ticks / kPrecision);
}

}  // namespace nearwire::guest
