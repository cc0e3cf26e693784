// The guest cannot call libc's clock, and the kernel's costs a system call. So it learns how fast the
// time-stamp counter runs from two readings of the kernel's clock, and then uses the counter alone.
#include "guest/sys/deadline.hpp"

#include "guest/sys/lock.hpp"

namespace nearwire::guest {
namespace {

constexpr int kRateShift = 24;
// The rate is kept once the readings are this many times further apart than they took. As much is then taken
// off it, for the 0.05% by which the kernel may speed up its clock.
constexpr uint64_t kPrecision = 1024;

// The kernel's clock, which was read while the counter stood between `before` and `after`.
struct Reading {
  uint64_t before;
  int64_t time;
  uint64_t after;
};

Reading first_reading;
Atomic<uint64_t> known_rate;  // nanoseconds a tick, shifted by kRateShift. 0 until it is precise

Reading read_clock() {
  return {__builtin_ia32_rdtsc(), exact_now(), __builtin_ia32_rdtsc()};
}

// Never more than the true rate.
uint64_t measure_rate() {
  const Reading second = read_clock();
  auto time = static_cast<uint64_t>(std::max<int64_t>(second.time - first_reading.time, 0));
  uint64_t ticks = second.after - first_reading.before;
  const bool is_precise = ticks / kPrecision > ticks - (second.before - first_reading.after);
  for (; time >> (63 - kRateShift) != 0; time /= 2) ticks /= 2;
  uint64_t rate = (time << kRateShift) / (ticks + 1);
  if (is_precise) known_rate.store(rate -= rate / kPrecision);
  return rate;
}

}  // namespace

void start_clock() {
  first_reading = read_clock();
}

int64_t time_since(uint64_t ticks) {
  const uint64_t known = known_rate.load();
  const uint64_t rate = known != 0 ? known : measure_rate();
  const auto passed = static_cast<int64_t>(__builtin_ia32_rdtsc() - ticks);
  return passed <= 0 ? 0 : static_cast<int64_t>(static_cast<__uint128_t>(passed) * rate >> kRateShift);
}

}  // namespace nearwire::guest
