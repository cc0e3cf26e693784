// The guest's clock: the time-stamp counter, made to run only forwards.
//
// A process that is restored from a checkpoint may meet a counter that is weeks behind its last one. The
// clock then adds an offset, so every reading that has been stored stays in the past, and none needs
// clearing. Only a value that another process reads or writes is the bare counter's.
#pragma once

#include <cstdint>

#include "protocol/channel/atomic.hpp"

namespace nearwire::guest {

struct alignas(16) Clock {
  // The most by which a reading may differ from `latest` and pass unexamined. It is about a second.
  static constexpr int64_t kSlack = int64_t{1} << 31;
  // The offset is a multiple of this, so that two processes' epochs still begin together (SeatAccount). It is
  // some hours, so everything that was put off is due after a step.
  static constexpr uint64_t kStep = uint64_t{1} << 45;

  channel::Atomic<uint64_t> offset;
  channel::Atomic<uint64_t> latest;
};

[[gnu::visibility("hidden")]] inline constinit Clock own_clock{};

inline uint64_t from_counter(uint64_t counter) {
  return counter + own_clock.offset.load();
}

inline uint64_t to_counter(uint64_t ticks) {
  return ticks - own_clock.offset.load();
}

// For the paths that count instructions. It does not notice a new counter, but a process has no rings until
// `checked_ticks` has.
inline uint64_t ticks_now() {
  return from_counter(__builtin_ia32_rdtsc());
}

// The counter is read last, so that a thread which is held up here cannot take its delay for a step back.
[[gnu::cold, gnu::noinline]] inline uint64_t move_clock_on() {
  const uint64_t latest = own_clock.latest.load();
  uint64_t offset = own_clock.offset.load();
  const auto behind = static_cast<int64_t>(latest - (__builtin_ia32_rdtsc() + offset));
  if (behind > Clock::kSlack)
    own_clock.offset.compare_exchange(offset, offset + (behind / Clock::kStep + 2) * Clock::kStep);
  const uint64_t now = ticks_now();
  own_clock.latest.store_release(now);
  return now;
}

inline uint64_t checked_ticks() {
  const uint64_t now = ticks_now();
  return now - own_clock.latest.load() + Clock::kSlack <= 2 * Clock::kSlack ? now : move_clock_on();
}

constexpr int64_t rough_time_of(uint64_t ticks) {
  return static_cast<int64_t>(ticks / 8 * 3);
}

// Nanoseconds if the time-stamp counter runs at 2.67 GHz, and within a factor of two on any server. It costs
// no system call. For policy only, never for a timeout that the program asked for.
inline int64_t rough_now() {
  return rough_time_of(checked_ticks());
}

}  // namespace nearwire::guest
