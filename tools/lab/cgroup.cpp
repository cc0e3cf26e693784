#include "lab/cgroup.hpp"

#include <csignal>
#include <iterator>
#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/mounts.hpp"
#include "lab/wait.hpp"

namespace nearwire::lab {
namespace {

using namespace std::chrono_literals;

void remove_folders(const std::filesystem::path& folder) {
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.is_directory()) remove_folders(entry.path());
  }
  std::filesystem::remove(folder);
}

}  // namespace

const std::filesystem::path& Cgroup::root() {
  static const std::filesystem::path mount = base::cgroup2_mount();
  return mount;
}

std::vector<pid_t> Cgroup::processes() const {
  std::istringstream text(base::read_file(path_ / "cgroup.procs"));
  return {std::istream_iterator<pid_t>(text), {}};
}

std::chrono::microseconds Cgroup::cpu_time() const {
  return std::chrono::microseconds(field("cpu.stat", "usage_usec"));
}

void Cgroup::begin_freeze() const {
  base::write_file(path_ / "cgroup.freeze", "1");
}

void Cgroup::freeze() const {
  begin_freeze();
  // The kernel holds back notifications on cgroup.events for up to 10 ms, and a freeze takes far less.
  if (!wait_until(10s, [&] { return field("cgroup.events", "frozen") == 1; })) {
    base::fail("{} did not freeze within 10 s: a thread is stuck in the kernel", path_.filename().string());
  }
}

void Cgroup::thaw() const {
  base::write_file(path_ / "cgroup.freeze", "0");
}

void Cgroup::signal(int number) const {
  for (const pid_t process : processes()) {
    if (process > 0) ::kill(process, number);  // one in another PID namespace is listed as 0
  }
}

bool Cgroup::wait_until_empty(std::chrono::milliseconds patience) const {
  return wait_until(patience, [&] { return field("cgroup.events", "populated") == 0; });
}

void Cgroup::begin_kill() const try {
  base::write_file(path_ / "cgroup.kill", "1");
} catch (const std::runtime_error&) {
  if (exists(path_ / "cgroup.kill")) throw;
}

void Cgroup::kill() const {
  const bool empty = wait_until(60s, [&] {
    base::write_file(path_ / "cgroup.kill", "1");  // again, for a process that joins meanwhile
    return wait_until_empty(100ms);
  });
  if (!empty) base::fail("processes in {} did not end within 60 s of SIGKILL", path_.string());
}

void Cgroup::destroy() const {
  if (!exists(path_)) return;
  for (int attempts = 20;; --attempts) {
    kill();
    try {
      return remove_folders(path_);
    } catch (const std::filesystem::filesystem_error& error) {
      // A command that began before has put a process in it.
      if (error.code() != std::errc::device_or_resource_busy || attempts == 0) throw;
    }
  }
}

int64_t Cgroup::field(const char* file, const std::string& key) const {
  std::istringstream text(base::read_file(path_ / file));
  std::string name;
  for (int64_t value = 0; text >> name >> value;) {
    if (name == key) return value;
  }
  base::fail("{} has no {}", (path_ / file).string(), key);
}

}  // namespace nearwire::lab
