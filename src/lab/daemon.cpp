#include "lab/daemon.hpp"

#include <fcntl.h>
#include <linux/sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::lab {
namespace {

[[noreturn]] void leave(int status) {
  for (;;) syscall(SYS_exit_group, status);
}

// Runs in the copy of a process that may have had threads, so it makes only calls that are safe in a handler.
// A sanitizer does not know of the copy, so it also avoids the functions in which one would take a lock.
[[noreturn]] void detach_and_exec(char* const* words, int output) {
  if (setsid() < 0 || chdir("/") < 0) leave(1);
  if (const pid_t child = _Fork(); child != 0) leave(child < 0 ? 1 : 0);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  for (const int number : {SIGCHLD, SIGTERM}) static_cast<void>(std::signal(number, SIG_DFL));
  const int spare = fcntl(output, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  syscall(SYS_dup2, syscall(SYS_open, "/dev/null", O_RDONLY), STDIN_FILENO);
  syscall(SYS_dup2, spare, STDOUT_FILENO);
  syscall(SYS_dup2, spare, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  execv(words[0], words);
  leave(1);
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
      base::check(syscall(SYS_clone3, &arguments, sizeof arguments), "starting {}", command[0]));
  if (child == 0) detach_and_exec(words.data(), output);
  int status = 0;
  base::check(TEMP_FAILURE_RETRY(waitpid(child, &status, __WALL)), "starting {}", command[0]);
  if (status != 0) base::fail("could not start {}", command[0]);
}

}  // namespace nearwire::lab
