#include "lab/daemon.hpp"

#include <fcntl.h>
#include <linux/sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::lab {
namespace {

// TSan does not know of the copy that clone3 makes, and would wait there for locks of threads that it lacks.
// So the copy runs no instrumented code, and calls nothing that TSan intercepts.
[[noreturn, gnu::no_sanitize_thread]] void leave(int status) {
  for (;;) syscall(SYS_exit_group, status);
}

// Runs in the copy of a process that may have had threads, so it makes only calls that are safe in a handler.
[[noreturn, gnu::no_sanitize_thread]] void detach_and_exec(char* const* words, int output) {
  if (setsid() < 0 || chdir("/") < 0) leave(1);
  if (const pid_t child = _Fork(); child != 0) leave(child < 0 ? 1 : 0);
  static constexpr std::array<uint64_t, 4> kZeros{};  // to the kernel, no signals, or the default action
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &kZeros, nullptr, sizeof(uint64_t));
  syscall(SYS_rt_sigaction, SIGCHLD, &kZeros, nullptr, sizeof(uint64_t));
  syscall(SYS_rt_sigaction, SIGTERM, &kZeros, nullptr, sizeof(uint64_t));
  const int spare = fcntl(output, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  syscall(SYS_dup2, syscall(SYS_open, "/dev/null", O_RDONLY), STDIN_FILENO);
  syscall(SYS_dup2, spare, STDOUT_FILENO);
  syscall(SYS_dup2, spare, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  execv(words[0], words);
  leave(1);
}

[[gnu::no_sanitize_thread]] long clone_and_exec(clone_args* arguments, char* const* words, int output) {
  const long child = syscall(SYS_clone3, arguments, sizeof *arguments);
  if (child == 0) detach_and_exec(words, output);
  return child;
}

}  // namespace

std::vector<char*> as_arguments(const std::vector<std::string>& command) {
  std::vector<char*> words;
  words.reserve(command.size() + 1);
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);
  return words;
}

void start_daemon(const std::vector<std::string>& command, const std::filesystem::path& cgroup, int output) {
  const std::vector<char*> words = as_arguments(command);
  // Being born in a cgroup is quick, where joining one waits for a grace period of the kernel's.
  const base::Descriptor folder = base::open_file(cgroup, O_RDONLY | O_DIRECTORY);
  clone_args arguments{};
  arguments.flags = CLONE_INTO_CGROUP;
  arguments.cgroup = folder.get();
  const auto child = static_cast<pid_t>(
      base::check(clone_and_exec(&arguments, words.data(), output), "starting {}", command[0]));
  int status = 0;
  base::check(TEMP_FAILURE_RETRY(waitpid(child, &status, __WALL)), "starting {}", command[0]);
  if (status != 0) base::fail("could not start {}", command[0]);
}

}  // namespace nearwire::lab
