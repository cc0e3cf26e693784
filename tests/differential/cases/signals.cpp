// Calls that wait: timeouts, signals, and cancellation.
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/time.h>

#include <csetjmp>
#include <thread>

#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;

int watching(int socket) {
  const int epoll = epoll_create1(0);
  epoll_event event{EPOLLIN, {}};
  must(epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event), "epoll_ctl");
  return epoll;
}

// Each way to wait for `socket` to be readable, with a timeout in milliseconds and a signal mask.
using Wait = std::function<long(int timeout_ms, const sigset_t* blocked)>;
std::vector<Wait> readiness_waits(int socket) {
  return {[=](int timeout_ms, const sigset_t* blocked) {
            pollfd entry{socket, POLLIN, 0};
            const timespec limit{timeout_ms / 1000, timeout_ms % 1000 * 1'000'000L};
            return blocked != nullptr ? ppoll(&entry, 1, &limit, blocked) : poll(&entry, 1, timeout_ms);
          },
          [=](int timeout_ms, const sigset_t* blocked) {
            fd_set readable;
            FD_ZERO(&readable);
            FD_SET(socket, &readable);
            const timespec limit{timeout_ms / 1000, timeout_ms % 1000 * 1'000'000L};
            return pselect(socket + 1, &readable, nullptr, nullptr, &limit, blocked);
          },
          [epoll = watching(socket)](int timeout_ms, const sigset_t* blocked) {
            epoll_event event{};
            return epoll_pwait(epoll, &event, 1, timeout_ms, blocked);
          }};
}

CASE(Timeouts, ReceiveExpiresWithEagainAndNotEarly) {
  set_option(b, SO_RCVTIMEO, timeval{0, 30'000});
  const auto start = steady_clock::now();
  EXPECT_GIVES(recv(b, scratch, 1, 0), -EAGAIN);
  EXPECT_GE(steady_clock::now() - start, milliseconds(20));  // the kernel rounds to its tick
  put(a, "abc");
  EXPECT_GIVES(recv(b, scratch, 9, MSG_WAITALL), 3);
  set_option(b, SO_RCVTIMEO, timeval{});
  EXPECT_GIVES(meanwhile([&] { return recv(b, scratch, 1, 0); },
                         [&] {
                           std::this_thread::sleep_for(milliseconds(50));
                           put(a, "x");
                         }),
               1);
}

CASE(Timeouts, SendExpiresWithWhatItWrote) {
  set_option(a, SO_SNDTIMEO, timeval{0, 20'000});
  const std::string bytes = pattern(32 << 20);
  const ssize_t written = write(a, bytes.data(), bytes.size());
  ASSERT_TRUE(written > 0 && written < std::ssize(bytes)) << written;
  EXPECT_TAKES(b, bytes.substr(0, written));
  fill(a);
  EXPECT_TRUE(eventually([&] { return outcome_of(write(a, bytes.data(), 1 << 16)) == Outcome{-EAGAIN}; }));
}

HEAVY_CASE(Timeouts, SendExpiresThoughTheReaderKeepsReading) {
  set_option(a, SO_SNDTIMEO, timeval{0, 50'000});
  const std::string bytes = pattern(32 << 20);
  const std::jthread reader([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); usleep(2000)) take(b, 64 << 10);
  });
  const ssize_t written = write(a, bytes.data(), bytes.size());
  EXPECT_TRUE(written > 0 && written < std::ssize(bytes)) << written;
}

CASE(Timeouts, ReadinessWaitsNeverEndEarly) {
  for (const Wait& wait : readiness_waits(b)) {
    step();
    const auto start = steady_clock::now();
    EXPECT_EQ(wait(15, nullptr), 0);
    EXPECT_GE(steady_clock::now() - start, milliseconds(15));
  }
}

CASE(Timeouts, TrafficOnAnotherSocketDoesNotEndAWait) {
  const Pair other = new_pair();
  for (const Wait& wait : readiness_waits(b)) {
    const auto start = steady_clock::now();
    EXPECT_EQ(meanwhile([&] { return wait(40, nullptr); }, [&] { must(write(other.a, "x", 1), "write"); }),
              0);
    EXPECT_GE(steady_clock::now() - start, milliseconds(40));
  }
}

CASE(Timeouts, IdleWaitsUseNoProcessor) {
  set_option(b, SO_RCVTIMEO, timeval{0, 50'000});
  // An emulated core is also charged for translating code, and for its own waits for a real one.
  constexpr int kRounds = 10;
  const clock_t start = clock();
  for (int round = 0; round < kRounds; ++round) EXPECT_EQ(recv(b, scratch, 1, 0), -1);
  for (const Wait& wait : readiness_waits(b))
    for (int round = 0; round < kRounds; ++round) EXPECT_EQ(wait(50, nullptr), 0);
  EXPECT_LT(clock() - start, kRounds * CLOCKS_PER_SEC / 20) << "a quarter of the time waited";
}

CASE(Signals, InterruptRecv) {
  EXPECT_GIVES(interrupted([&] { return recv(b, scratch, 1, 0); }, 0), -EINTR);
  put(a, "x");
  EXPECT_TAKES(b, "x");
}

CASE(Signals, RestartRecv) {
  EXPECT_GIVES(interrupted([&] { return read(b, scratch, 9); }, SA_RESTART, [&] { put(a, "abc"); }), 3);
}

CASE(Signals, DoNotRestartRecvWithATimeout) {
  set_option(b, SO_RCVTIMEO, timeval{30, 0});
  EXPECT_GIVES(interrupted([&] { return recv(b, scratch, 1, 0); }, SA_RESTART), -EINTR);
}

CASE(Signals, CutWaitallShortEvenWithRestart) {
  put(a, "abc");
  on_signal(
      SIGUSR1, [](int) {}, SA_RESTART);
  // A signal that came before the first bytes, which may be on their way, would rightly restart the call.
  const auto interrupt = [caller = gettid()] {
    EXPECT_TRUE(eventually([] { return std::atomic_ref(scratch[2]).load() == 'c'; }));
    await_sleep(caller);
    tgkill(getpid(), caller, SIGUSR1);
  };
  EXPECT_GIVES(meanwhile([&] { return recv(b, scratch, 9, MSG_WAITALL); }, interrupt), 3);
}

CASE(Signals, RestartAcceptUnlessItHasATimeout) {
  const int listener = new_listener();
  const auto accept_one = [&] { return std::min(accept(listener, nullptr, nullptr), 0); };
  EXPECT_GIVES(interrupted(accept_one, 0), -EINTR);
  EXPECT_GIVES(interrupted(accept_one, SA_RESTART, [&] { connect_to(new_socket(), listener); }), 0);
  set_option(listener, SO_RCVTIMEO, timeval{30, 0});
  EXPECT_GIVES(interrupted(accept_one, SA_RESTART), -EINTR);
}

CASE(Signals, CutABlockingSendShort) {
  const std::string bytes = pattern(32 << 20);
  const long written = interrupted([&] { return write(a, bytes.data(), bytes.size()); }, SA_RESTART);
  ASSERT_TRUE(written > 0 && written < std::ssize(bytes)) << written;
  EXPECT_GIVES(close(a), 0);
  Outcome end{};
  EXPECT_TRUE(same_bytes(take_rest(b, &end), bytes.substr(0, written)));
}

CASE(Signals, ResetCutsABlockingSendShortAndReportsNext) {
  const std::string bytes = pattern(32 << 20);
  const long written = meanwhile([&] { return write(a, bytes.data(), bytes.size()); }, [&] { close(b); });
  EXPECT_TRUE(written > 0 && written < std::ssize(bytes)) << written;
  EXPECT_GIVES(write(a, "x", 1), -ECONNRESET);
  EXPECT_EQ(sigpipes(), 0);
}

CASE(Signals, NeverRestartReadinessWaits) {
  for (const Wait& wait : readiness_waits(b)) {
    EXPECT_GIVES(interrupted([&] { return wait(30'000, nullptr); }, SA_RESTART), -EINTR);
  }
}

CASE(Signals, MaskOfAWaitLetsAPendingSignalIn) {
  static volatile sig_atomic_t handled;
  on_signal(SIGUSR1, [](int) { handled = 1; });
  sigset_t usr1;
  sigset_t none;
  sigemptyset(&usr1);
  sigaddset(&usr1, SIGUSR1);
  sigprocmask(SIG_BLOCK, &usr1, &none);
  for (const Wait& wait : readiness_waits(b)) {
    handled = 0;
    (void)raise(SIGUSR1);
    EXPECT_GIVES(wait(1, &usr1), 0);
    EXPECT_EQ(handled, 0);
    EXPECT_GIVES(wait(30'000, &none), -EINTR);
    EXPECT_EQ(handled, 1);
    sigset_t after;
    sigprocmask(SIG_BLOCK, nullptr, &after);
    EXPECT_EQ(sigismember(&after, SIGUSR1), 1);
  }
}

CASE(Signals, IgnoredOnesInterruptNothing) {
  on_signal(SIGUSR2, SIG_IGN);
  EXPECT_GIVES(meanwhile([&] { return recv(b, scratch, 1, 0); },
                         [&, caller = gettid()] {
                           tgkill(getpid(), caller, SIGUSR2);
                           tgkill(getpid(), caller, SIGCHLD);
                           await_sleep(caller);
                           put(a, "x");
                         }),
               1);
}

// A wait spins before it sleeps. Whenever in that time the signal comes, the call must end.
HEAVY_CASE(Signals, AreNotLostBetweenSpinningAndSleeping) {
  on_signal(SIGUSR1, [](int) {});
  sigset_t usr1;
  sigset_t none;
  sigemptyset(&usr1);
  sigaddset(&usr1, SIGUSR1);
  sigprocmask(SIG_BLOCK, &usr1, &none);
  sigevent notice{};
  notice.sigev_notify = SIGEV_SIGNAL;
  notice.sigev_signo = SIGUSR1;
  timer_t timer{};
  must(timer_create(CLOCK_MONOTONIC, &notice, &timer), "timer_create");
  for (const Wait& wait : readiness_waits(b)) {
    for (long delay_us = 1; delay_us < 300; ++delay_us) {
      warm_up(a, b);
      const itimerspec once{{}, {0, delay_us * 1000}};
      timer_settime(timer, 0, &once, nullptr);
      ASSERT_EQ(outcome_of(wait(30'000, &none)), Outcome{-EINTR}) << delay_us;
    }
  }
}

CASE(Signals, HandlerMayWriteToTheSocketBeingRead) {
  static int writer;
  writer = a;
  on_signal(
      SIGUSR2, [](int) { (void)!write(writer, "from handler", 12); }, SA_RESTART);
  EXPECT_GIVES(meanwhile([&] { return read(b, scratch, 100); },
                         [caller = gettid()] { tgkill(getpid(), caller, SIGUSR2); }),
               12);
}

HEAVY_CASE(Signals, HandlerMayWriteToTheSocketBeingWritten) {
  static int writer;
  static std::atomic<long> from_handler;
  writer = a;
  on_signal(
      SIGUSR2, [](int) { from_handler += write(writer, "h", 1); }, SA_RESTART);
  const RingWatch watch;
  std::jthread pest([caller = gettid()](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      tgkill(getpid(), caller, SIGUSR2);
      std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
  });
  const std::string record(2000, 'm');
  long main_bytes = 0;
  long counted[2] = {};
  const auto drain = [&] {
    for (ssize_t count = 0; (count = recv(b, scratch, sizeof scratch, MSG_DONTWAIT)) > 0;) {
      counted[0] += std::count(scratch, scratch + count, 'm');
      counted[1] += std::count(scratch, scratch + count, 'h');
    }
  };
  while (from_handler < 500) {
    main_bytes += write(a, record.data(), record.size());
    drain();
  }
  pest = {};
  EXPECT_TRUE(eventually([&] { return drain(), counted[0] == main_bytes && counted[1] == from_handler; }));
  EXPECT_TRUE(watch.carried(main_bytes / 2));
}

CASE(Signals, HandlerMayJumpOutOfARead) {
  static sigjmp_buf out;
  on_signal(SIGUSR2, [](int) { siglongjmp(out, 1); });
  EXPECT_GIVES(meanwhile([&] { return sigsetjmp(out, 1) == 0 ? read(b, scratch, 1) : 77; },
                         [caller = gettid()] { tgkill(getpid(), caller, SIGUSR2); }),
               77);
  EXPECT_SENDS(write(a, "after", 5), 5);
  EXPECT_TAKES(b, "after");
}

CASE(Signals, ActionsReadBackAsSet) {
  static siginfo_t seen;
  struct sigaction action {};
  action.sa_sigaction = [](int, siginfo_t* info, void*) { seen = *info; };
  action.sa_flags = SA_SIGINFO | SA_RESETHAND;
  sigaddset(&action.sa_mask, SIGTERM);
  struct sigaction old {};
  for (const int signal : {SIGUSR2, SIGSEGV}) {
    EXPECT_GIVES(sigaction(signal, &action, &old), 0);
    EXPECT_EQ(old.sa_handler, SIG_DFL);
    EXPECT_GIVES(sigaction(signal, nullptr, &old), 0);
    EXPECT_EQ(old.sa_sigaction, action.sa_sigaction);
    EXPECT_EQ(old.sa_flags & (SA_SIGINFO | SA_RESETHAND | SA_RESTART | SA_NODEFER | SA_ONSTACK),
              action.sa_flags);
    EXPECT_EQ(sigismember(&old.sa_mask, SIGTERM), 1);
  }
  EXPECT_GIVES(meanwhile([&] { return read(b, scratch, 1); },
                         [caller = pthread_self()] { pthread_sigqueue(caller, SIGUSR2, sigval{42}); }),
               -EINTR);
  EXPECT_EQ(seen.si_value.sival_int, 42);
  EXPECT_EQ(signal(SIGUSR2, SIG_IGN), SIG_DFL);
}

CASE(Signals, AsyncModeAndUrgentDataRaiseTheirs) {
  static std::atomic<int> raised[NSIG];
  for (const int signal : {SIGIO, SIGURG}) {
    on_signal(
        signal, [](int number) { ++raised[number]; }, SA_RESTART);
  }
  put(a, "one ");
  EXPECT_GIVES(fcntl(b, F_SETOWN, getpid()), 0);
  EXPECT_GIVES(fcntl(b, F_SETFL, O_ASYNC), 0);
  put(a, "two");
  EXPECT_TRUE(eventually([] { return raised[SIGIO] > 0; }));
  EXPECT_TAKES(b, "one two");
  EXPECT_GIVES(send(a, "!", 1, MSG_OOB), 1);
  EXPECT_TRUE(eventually([] { return raised[SIGURG] > 0; }));
}

// Starts `call` in a thread, cancels that once it sleeps, and says whether it ended as cancelled.
bool cancels(std::function<void()> call) {
  static std::atomic<pid_t> sleeper;
  sleeper = 0;
  pthread_t thread{};
  const auto start = [](void* function) -> void* {
    sleeper = gettid();
    (*static_cast<std::function<void()>*>(function))();
    return nullptr;
  };
  pthread_create(&thread, nullptr, start, &call);
  while (sleeper == 0) std::this_thread::yield();
  await_sleep(sleeper);
  pthread_cancel(thread);
  void* result = nullptr;
  pthread_join(thread, &result);
  return result == PTHREAD_CANCELED;
}

CASE(Cancellation, EndsWaitsAndLeavesTheSocketUsable) {
  step();
  EXPECT_TRUE(cancels([&] { (void)!read(b, scratch, 1); }));
  for (const Wait& wait : readiness_waits(b)) EXPECT_TRUE(cancels([&] { wait(30'000, nullptr); }));
  warm_up(a, b);
  EXPECT_SENDS(write(a, "after", 5), 5);
  EXPECT_TAKES(b, "after");
  EXPECT_GIVES(close(b), 0);
  EXPECT_GIVES(read(a, scratch, 1), 0);
}

CASE(Cancellation, EndsABlockedWrite) {
  const std::string bytes = pattern(32 << 20);
  EXPECT_TRUE(cancels([&] {
    for (size_t done = 0;;) done += write(a, bytes.data() + done, bytes.size() - done);
  }));
  EXPECT_GIVES(close(a), 0);
  Outcome end{};
  const std::string arrived = take_rest(b, &end);
  EXPECT_TRUE(same_bytes(arrived, pattern(arrived.size())));
  EXPECT_EQ(end, Outcome{0});
}

CASE(Cancellation, PendingOneActsBeforeAReadThatWouldSucceed) {
  put(a, "kept");
  std::atomic<bool> returned = false;
  std::thread([&] {
    pthread_cancel(pthread_self());
    (void)!read(b, scratch, 4);
    returned = true;
  }).join();
  EXPECT_FALSE(returned);
  EXPECT_EQ(take(b, 100), "kept");
}

}  // namespace
}  // namespace nearwire::differential
