// A timer that one thread waits for, and that any thread can set or stop without waking that one.
//
// It is a POSIX timer, so it takes no descriptor. Its signal goes to the waiting thread alone, which keeps it
// blocked, so no handler runs and no debugger stops.
#pragma once

#include <csignal>
#include <utility>

#include "guest/sys/signals.hpp"

namespace nearwire::front {

class Watchdog {
 public:
  // By the thread that will wait, before any other call. False if the kernel has no timer to give, or a
  // filter refuses one.
  bool open() {
    if (std::exchange(has_tried_, true)) return is_open_;
    sigevent event{};
    event.sigev_signo = kSignal;
    event.sigev_notify = SIGEV_THREAD_ID;
    event._sigev_un._tid = static_cast<int>(guest::sys(SYS_gettid));
    is_open_ = guest::sys(SYS_timer_create, CLOCK_MONOTONIC, &event, &timer_) == 0 && set(0);
    if (is_open_) guest::sys(SYS_rt_sigprocmask, SIG_BLOCK, &kSignals, nullptr, sizeof kSignals);
    return is_open_;
  }

  bool set(int64_t nanoseconds) const {
    const itimerspec time{{}, guest::to_timespec(nanoseconds)};
    return guest::sys(SYS_timer_settime, timer_, 0, &time, nullptr) == 0;
  }
  void stop() const { set(0); }

  // True if it has gone off. It may also return early. A signal that was meant for the process is sent again.
  static bool await(int64_t longest) {
    const timespec time = guest::to_timespec(longest);
    siginfo_t info{};
    if (guest::sys(SYS_rt_sigtimedwait, &kSignals, &info, &time, sizeof kSignals) != kSignal) return false;
    if (info.si_code != SI_TIMER) guest::sys(SYS_kill, guest::sys(SYS_getpid), kSignal);
    return info.si_code == SI_TIMER;
  }

 private:
  // A stray one is harmless, and Go's runtime sends it to its own threads at any time.
  static constexpr int kSignal = SIGURG;
  static constexpr uint64_t kSignals = guest::signal_bit(kSignal);

  bool has_tried_ = false;
  bool is_open_ = false;
  int timer_ = 0;
};

}  // namespace nearwire::front
