// Threads that block SIGSEGV: a bad buffer still gives EFAULT, and nothing shows that the mask was touched.
#include <spawn.h>
#include <sys/syscall.h>
#include <ucontext.h>

#include <csetjmp>
#include <thread>
#include <utility>

#include "harness/suite.hpp"

// What siglongjmp is in a fortified program.
extern "C" [[noreturn]] void __longjmp_chk(sigjmp_buf target, int value);

namespace nearwire::differential {
namespace {

void block_every_signal() {
  sigset_t all;
  sigfillset(&all);
  sigdelset(&all, SIGALRM);  // the harness's
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
}

void change_mask(int how, int signal) {
  sigset_t one;
  sigemptyset(&one);
  sigaddset(&one, signal);
  sigprocmask(how, &one, nullptr);
}

bool blocks_faults() {
  sigset_t seen;
  pthread_sigmask(SIG_SETMASK, nullptr, &seen);
  return sigismember(&seen, SIGSEGV) == 1;
}

Outcome read_badly(int socket) {
  return outcome_of(read(socket, edge_of_memory(), 5));
}

void fault() {
  *static_cast<volatile char*>(edge_of_memory()) = 1;
}

CASE(BlockedFaults, BadBufferInAThreadThatBlocksEverySignal) {
  put(a, "hello");
  block_every_signal();
  EXPECT_GIVES(read(b, edge_of_memory(), 5), -EFAULT);
  EXPECT_TRUE(blocks_faults());
  EXPECT_GIVES(write(a, edge_of_memory(), 5), -EFAULT);
  EXPECT_GIVES(poll(reinterpret_cast<pollfd*>(edge_of_memory()), 1, 0), -EFAULT);
  EXPECT_GIVES(connect(a, reinterpret_cast<sockaddr*>(edge_of_memory()), sizeof(sockaddr_in6)), -EFAULT);
  EXPECT_TAKES(b, "hello");
}

CASE(BlockedFaults, BadBufferWithThatSignalAloneBlocked) {
  put(a, "hello");
  change_mask(SIG_BLOCK, SIGSEGV);
  EXPECT_GIVES(read(b, edge_of_memory(), 5), -EFAULT);
  EXPECT_TRUE(blocks_faults());
  change_mask(SIG_UNBLOCK, SIGSEGV);
  EXPECT_GIVES(read(b, edge_of_memory(), 5), -EFAULT);
  const uint64_t one = uint64_t{1} << (SIGSEGV - 1);
  EXPECT_GIVES(syscall(SYS_rt_sigprocmask, SIG_BLOCK, &one, nullptr, sizeof one), 0);
  EXPECT_GIVES(read(b, edge_of_memory(), 5), -EFAULT);
  EXPECT_TAKES(b, "hello");
}

CASE(BlockedFaults, BadBufferInAHandlerAndAfterIt) {
  static int socket = -1;
  static Outcome outcome;
  socket = b;
  put(a, "hello");
  struct sigaction action {};
  action.sa_handler = [](int) { outcome = read_badly(socket); };
  sigfillset(&action.sa_mask);
  must(sigaction(SIGUSR1, &action, nullptr), "sigaction");
  for (const bool blocked_outside : {false, true}) {
    if (blocked_outside) block_every_signal();
    change_mask(SIG_UNBLOCK, SIGUSR1);
    EXPECT_EQ(read_badly(b), Outcome{-EFAULT});
    outcome = {};
    (void)raise(SIGUSR1);
    EXPECT_EQ(outcome, Outcome{-EFAULT});
    EXPECT_EQ(read_badly(b), Outcome{-EFAULT});
    EXPECT_EQ(blocks_faults(), blocked_outside);
  }
}

CASE(BlockedFaults, ThreadsAndProgramsInheritTheMask) {
  put(a, "hello");
  block_every_signal();
  EXPECT_EQ(read_badly(b), Outcome{-EFAULT});
  std::thread([&] {
    EXPECT_TRUE(blocks_faults());
    EXPECT_EQ(read_badly(b), Outcome{-EFAULT});
  }).join();
  const char* const arguments[] = {"grep", "-q", "^SigBlk:.*feff$", "/proc/self/status", nullptr};
  auto* const list = const_cast<char* const*>(arguments);
  must(fcntl(a, F_SETFD, FD_CLOEXEC) | fcntl(b, F_SETFD, FD_CLOEXEC), "fcntl");
  change_mask(SIG_BLOCK, SIGALRM);
  EXPECT_EQ(read_badly(b), Outcome{-EFAULT});
  pid_t child = 0;
  EXPECT_EQ(posix_spawnp(&child, "grep", nullptr, nullptr, list, environ), 0);
  EXPECT_EQ(exit_status(child), 0);
  EXPECT_EQ(exit_status(in_child([&] {
              EXPECT_EQ(read_badly(b), Outcome{-EFAULT});
              execvp("grep", list);
            })),
            0);
}

CASE(BlockedFaults, ASentSignalStaysPending) {
  put(a, "hello");
  block_every_signal();
  sigset_t one;
  sigemptyset(&one);
  sigaddset(&one, SIGSEGV);
  const timespec at_once{};
  for (const auto send : {+[] { kill(getpid(), SIGSEGV); }, +[] { tgkill(getpid(), gettid(), SIGSEGV); }}) {
    EXPECT_EQ(read_badly(b), Outcome{-EFAULT});
    send();
    EXPECT_EQ(take(b, 100, MSG_PEEK), "hello");
    EXPECT_GIVES(sigtimedwait(&one, nullptr, &at_once), SIGSEGV);
    EXPECT_GIVES(sigtimedwait(&one, nullptr, &at_once), -EAGAIN);
  }
}

CASE(BlockedFaults, AFaultOfTheProgramsOwnKillsIt) {
  put(a, "hello");
  on_signal(SIGSEGV, [](int) { _exit(0); });
  EXPECT_EQ(exit_status(in_child([&] {
              block_every_signal();
              read_badly(b);
              fault();
            })),
            -SIGSEGV);
}

CASE(BlockedFaults, AJumpToAnEarlierMaskBringsTheHandlerBack) {
  static sigjmp_buf start;
  put(a, "hello");
  on_signal(SIGSEGV, [](int) { siglongjmp(start, 2); });
  const int jump = sigsetjmp(start, 1);
  if (jump == 0) {
    block_every_signal();
    EXPECT_EQ(read_badly(b), Outcome{-EFAULT});
    siglongjmp(start, 1);
  }
  if (jump == 1) fault();
  EXPECT_EQ(jump, 2);
  EXPECT_FALSE(blocks_faults());
  EXPECT_EQ(read_badly(b), Outcome{-EFAULT});
}

// Saves a mask that blocks every signal, and comes back to it from one that blocks none.
template <typename Jump>
void expect_blocked_after(int socket, bool& jumped, Jump jump) {
  if (!std::exchange(jumped, true)) {
    change_mask(SIG_UNBLOCK, SIGSEGV);
    change_mask(SIG_UNBLOCK, SIGBUS);
    EXPECT_EQ(read_badly(socket), Outcome{-EFAULT});
    jump();
  }
  EXPECT_EQ(read_badly(socket), Outcome{-EFAULT});
  EXPECT_TRUE(blocks_faults());
  EXPECT_EQ(read_badly(socket), Outcome{-EFAULT});
  jumped = false;
}

CASE(BlockedFaults, AJumpToAMaskThatBlocksThem) {
  static sigjmp_buf start;
  static ucontext_t saved;
  static ucontext_t left;
  static bool jumped = false;
  put(a, "hello");
  block_every_signal();
  sigsetjmp(start, 1);
  expect_blocked_after(b, jumped, [] { siglongjmp(start, 1); });
  sigsetjmp(start, 1);
  expect_blocked_after(b, jumped, [] { __longjmp_chk(start, 1); });
  getcontext(&saved);
  expect_blocked_after(b, jumped, [] { setcontext(&saved); });
  getcontext(&saved);
  expect_blocked_after(b, jumped, [] { swapcontext(&left, &saved); });
}

#pragma GCC diagnostic ignored "-Wdeprecated-declarations"

CASE(BlockedFaults, BlockedByTheOlderCalls) {
  constexpr int kBit = 1 << (SIGSEGV - 1);
  put(a, "hello");
  for (const auto block : {+[] { sigblock(kBit); }, +[] { sigsetmask(kBit); }, +[] { sighold(SIGSEGV); },
                           +[] { sigset(SIGSEGV, SIG_HOLD); }}) {
    EXPECT_EQ(read_badly(b), Outcome{-EFAULT});
    block();
    EXPECT_EQ(read_badly(b), Outcome{-EFAULT});
    block_every_signal();
    EXPECT_EQ(read_badly(b), Outcome{-EFAULT});
    sigrelse(SIGSEGV);
    EXPECT_FALSE(blocks_faults());
    sigsetmask(0);
  }
}

}  // namespace
}  // namespace nearwire::differential
