#include "bench/interrupt.hpp"

#include <atomic>
#include <csignal>
#include <thread>

#include "base/error.hpp"

namespace nearwire::bench {
namespace {

std::atomic<bool> interrupted;

}  // namespace

void catch_interrupts() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    static_cast<void>(std::signal(number, [](int) { interrupted = true; }));
  }
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
}

void check_interrupt() {
  if (interrupted) base::fail("interrupted");
}

void pause_for(Seconds time) {
  const auto end = Clock::now() + time;
  for (check_interrupt(); Clock::now() < end; check_interrupt()) {
    std::this_thread::sleep_for(std::min<Seconds>(end - Clock::now(), Seconds(0.25)));
  }
}

void pause_until(std::chrono::time_point<Clock, Seconds> end, const std::atomic<bool>& stop) {
  while (!stop && Clock::now() < end) pause_for(std::min<Seconds>(end - Clock::now(), Seconds(0.05)));
}

}  // namespace nearwire::bench
