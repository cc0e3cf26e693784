// Threads, signals and child processes for cases.
#include <sys/wait.h>

#include <fstream>
#include <thread>

#include "harness/run.hpp"

namespace nearwire::differential {
namespace {

std::atomic<bool> handled = false;

}  // namespace

bool sleeps(pid_t thread) {
  std::string stat;
  std::getline(std::ifstream("/proc/" + std::to_string(thread) + "/stat"), stat);
  return stat.find(") S ") != std::string::npos;
}

void await_sleep(pid_t thread) {
  int in_a_row = 0;  // a short sleep on the way into the call is not the one meant
  EXPECT_TRUE(eventually([&] { return (in_a_row = sleeps(thread) ? in_a_row + 1 : 0) == 8; }))
      << "the thread never slept";
}

long meanwhile(const std::function<long()>& call, const std::function<void()>& action) {
  run.state_reached = true;  // the sleeper would take the filler
  std::atomic<bool> calling = false;
  std::thread helper([&, caller = gettid()] {
    while (!calling) std::this_thread::yield();
    await_sleep(caller);
    action();
  });
  calling = true;
  const long result = call();
  const int error = errno;
  helper.join();
  errno = error;
  return result;
}

long interrupted(const std::function<long()>& call, int flags, const std::function<void()>& action) {
  handled = false;
  on_signal(
      SIGUSR1, [](int) { handled = true; }, flags);
  return meanwhile(call, [&, caller = gettid()] {
    tgkill(getpid(), caller, SIGUSR1);
    EXPECT_TRUE(eventually([] { return handled.load(); })) << "the handler did not run while the call waited";
    await_sleep(caller);
    action();
  });
}

void on_signal(int signal, void (*handler)(int), int flags) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = flags;
  must(sigaction(signal, &action, nullptr), "sigaction");
}

pid_t in_child(const std::function<void()>& body) {
  step();
  run.state_reached = true;
  (void)fflush(stdout);
  const pid_t child = must(fork(), "fork");
  if (child != 0) return child;
  alarm(60);
  body();
  (void)fflush(stdout);
  _exit(testing::Test::HasFailure() ? 1 : 0);
}

int connection_to_child_that(const std::function<void(int)>& last, pid_t* child) {
  const int listener = new_listener();
  const Pair signal = unix_pair();
  *child = in_child([&] {
    const int own = new_socket();
    must(connect_to(own, listener), "connect");
    while (read(own, scratch, 1) == 1 && scratch[0] != '.') must(write(own, scratch, 1), "write");
    must(write(signal.b, "x", 1), "write");
    must(read(signal.b, scratch, 1), "read");
    last(own);
  });
  const int accepted = accept(listener, nullptr, nullptr);
  warm_up_with_echo(accepted);
  must(write(accepted, ".", 1), "write");
  must(read(signal.a, scratch, 1), "read");
  EXPECT_SENDS(write(accepted, "unread", 6), 6);
  step();
  must(write(signal.a, "x", 1), "write");
  return accepted;
}

int exit_status(pid_t child) {
  int status = 0;
  must(TEMP_FAILURE_RETRY(waitpid(child, &status, 0)), "waitpid");
  return WIFEXITED(status) ? WEXITSTATUS(status) : -WTERMSIG(status);
}

}  // namespace nearwire::differential
