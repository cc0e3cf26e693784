#include "bench/process.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::bench {
namespace {

constexpr size_t kQuotedBytes = 2000;

std::pair<base::Descriptor, base::Descriptor> make_pipe() {
  std::array<int, 2> ends{};
  base::check(pipe2(ends.data(), O_CLOEXEC), "making a pipe");
  return {base::Descriptor(ends[0]), base::Descriptor(ends[1])};
}

Clock::time_point after(Seconds time) {
  return Clock::now() + std::chrono::duration_cast<Clock::duration>(time);
}

}  // namespace

Words operator+(Words first, const Words& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

Process::Process(std::string name, const Words& command)
    : name_(std::move(name)), errors_(base::check(memfd_create("stderr", MFD_CLOEXEC), "memfd_create")) {
  base::Descriptor its_input;
  base::Descriptor its_output;
  std::tie(its_input, input_) = make_pipe();
  std::tie(output_, its_output) = make_pipe();
  std::vector<char*> words(command.size() + 1);
  std::ranges::transform(command, words.begin(), [](auto& word) { return const_cast<char*>(word.c_str()); });

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, its_input.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, its_output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, errors_.get(), STDERR_FILENO);
  // In a session of its own, as a service is. So Ctrl-C also reaches the benchmark alone.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  errno = posix_spawnp(&pid_, words[0], &actions, &attributes, words.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  if (errno != 0) base::fail_errno("starting {}", command[0]);
}

Process::~Process() {
  if (status_) return;
  kill(-pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void Process::write_line(const std::string& line) {
  if (dprintf(input_.get(), "%s\n", line.c_str()) < 0) fail("has ended");
}

std::string Process::read_line(Seconds patience) {
  const auto deadline = after(patience);
  while (unread_.find('\n') == std::string::npos) {
    if (!read_more(deadline)) fail("has ended");
  }
  std::string line = unread_.substr(0, unread_.find('\n'));
  unread_.erase(0, line.size() + 1);
  return line;
}

std::string Process::finish(Seconds patience) {
  const auto deadline = after(patience);
  while (read_more(deadline)) continue;
  for (; !ended(); pause_for(Seconds(0.001))) {
    if (Clock::now() > deadline) fail("does not end");
  }
  if (status_ != 0) fail("failed");
  return std::exchange(unread_, {});
}

void Process::check_running() {
  if (ended()) fail("has ended");
}

std::string Process::errors() const {
  return base::read_file(fmt::format("/proc/self/fd/{}", errors_.get()));
}

void Process::fail(const std::string& what) const {
  const std::string text = errors().substr(0, kQuotedBytes);
  base::fail("{} {}{}{}", name_, what, text.empty() ? "" : ":\n", text);
}

bool Process::read_more(Clock::time_point deadline) {
  for (pollfd entry{output_.get(), POLLIN, 0}; poll(&entry, 1, 250) <= 0; check_interrupt()) {
    if (Clock::now() > deadline) fail("does not answer");
  }
  std::array<char, 16384> buffer{};
  const ssize_t size =
      base::check(read(output_.get(), buffer.data(), buffer.size()), "reading from {}", name_);
  unread_.append(buffer.data(), size);
  return size > 0;
}

bool Process::ended() {
  if (int status = 0; !status_ && waitpid(pid_, &status, WNOHANG) == pid_) status_ = status;
  return status_.has_value();
}

}  // namespace nearwire::bench
