#include "cni/reload.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <fstream>
#include <thread>
#include <vector>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::cni {

std::optional<std::chrono::milliseconds> grace_of(pid_t process) {
  std::ifstream line(fmt::format("/proc/{}/cmdline", process));
  std::vector<std::string> words;
  for (std::string word; std::getline(line, word, '\0');) {
    if (!word.starts_with('-')) words.push_back(word);
  }
  if (words.empty() || !std::filesystem::path(words[0]).filename().native().starts_with("podman")) return {};
  const auto noun = std::ranges::find(words, "network");
  const std::string verb = words.end() - noun > 1 ? noun[1] : "";
  if (verb == "reload") return std::chrono::milliseconds(0);
  if (verb == "disconnect") return std::chrono::milliseconds(1200);
  return std::nullopt;
}

void after_end_of(pid_t process, std::chrono::milliseconds grace, const std::function<void()>& act) {
  const base::Descriptor watched(
      base::check(static_cast<int>(syscall(SYS_pidfd_open, process, 0)), "cannot watch process {}", process));
  const base::Descriptor nothing = base::open_file("/dev/null", O_RDWR);
  if (base::check(fork(), "cannot start a process") != 0) return;
  setsid();
  // The runtime waits until the plugin's streams are closed.
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(nothing.get(), stream);
  pollfd ended{watched.get(), POLLIN, 0};
  while (poll(&ended, 1, -1) != 1) {
  }
  std::this_thread::sleep_for(grace);
  try {
    act();
  } catch (const std::exception&) {
    _exit(EXIT_FAILURE);
  }
  _exit(EXIT_SUCCESS);
}

}  // namespace nearwire::cni
