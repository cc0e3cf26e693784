// Stacks can be unwound from wherever a signal finds a thread that is making redirected calls.
//
// With no argument, it checks that from inside. With `pipe` or `socket` it blocks in a read of that kind, and
// with `busy` it keeps passing bytes, for a debugger or a profiler to look at.
#include <pthread.h>
#include <sys/time.h>
#include <unwind.h>

#include <csignal>
#include <string_view>

#include "checks.h"

namespace {

volatile int samples;
volatile int whole_stacks;
void* busy_caller;

extern "C" [[gnu::noinline]] void pass_bytes_until(const volatile int* count, int enough) {
  busy_caller = __builtin_return_address(0);
  while (*count < enough) pass_a_byte();
}

extern "C" [[gnu::noinline]] void block_in_read() {
  char byte = 0;
  EXPECT(read(ends[0], &byte, 1) == 1);
}

void set_timer(int signal, void (*handler)(int), long microseconds, long interval) {
  struct sigaction action = {};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART | SA_NODEFER * static_cast<int>(interval == 0);
  const itimerval timer = {{0, interval}, {0, microseconds}};
  EXPECT(sigaction(signal, &action, nullptr) == 0);
  EXPECT(setitimer(signal == SIGPROF ? ITIMER_PROF : ITIMER_REAL, &timer, nullptr) == 0);
}

void take_sample(int /*signal*/) {
  samples = samples + 1;
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* /*unused*/) {
        if (_Unwind_GetIP(frame) == reinterpret_cast<uintptr_t>(busy_caller)) whole_stacks = whole_stacks + 1;
        return _URC_NO_REASON;
      },
      nullptr);
}

// Only the first and the last sample may lie outside the loop.
void every_sample_has_a_whole_stack(int signal, int count) {
  take_sample(0);  // the unwinder's first call is not safe in a handler
  samples = 0;
  whole_stacks = 0;
  set_timer(signal, take_sample, 200, 200);
  pass_bytes_until(&samples, count);
  set_timer(signal, SIG_IGN, 0, 0);
  EXPECT(whole_stacks >= samples - 2);
}

int destructions;

struct Counted {
  Counted() = default;
  Counted(const Counted&) = delete;
  Counted& operator=(const Counted&) = delete;
  ~Counted() { ++destructions; }
};

void a_handler_can_throw_out_of_a_blocked_call() {
  try {
    const Counted counted;
    set_timer(
        SIGALRM, [](int signal) { throw signal; }, 100'000, 0);
    block_in_read();
  } catch (const int signal) {
    EXPECT(signal == SIGALRM && destructions == 1);
  }
  EXPECT(destructions == 1);
  destructions = 0;
}

void* wait_with_object(void* unused) {
  const Counted counted;
  block_in_read();
  return unused;
}

void cancelling_runs_destructors() {
  pthread_t thread = {};
  EXPECT(pthread_create(&thread, nullptr, wait_with_object, nullptr) == 0);
  usleep(20'000);
  EXPECT(pthread_cancel(thread) == 0 && pthread_join(thread, nullptr) == 0 && destructions == 1);
  destructions = 0;
}

void check_from_inside() {
  every_sample_has_a_whole_stack(SIGPROF, 50);
  every_sample_has_a_whole_stack(SIGALRM, 2000);
  a_handler_can_throw_out_of_a_blocked_call();
  cancelling_runs_destructors();
  pass_a_byte();
}

}  // namespace

int main(int count, char** arguments) {
  const std::string_view mode = count > 1 ? arguments[1] : "";
  connect_ends();
  for (int round = 0; round < 100; ++round) pass_a_byte();
  if (mode.empty()) check_from_inside();
  if (mode.empty() || mode == "pipe") EXPECT(pipe(ends) == 0);
  if (mode.empty()) check_from_inside();
  EXPECT(puts("ready") >= 0 && fflush(stdout) == 0);
  if (mode == "busy") pass_bytes_until(&samples, 1);
  if (!mode.empty()) block_in_read();
}
