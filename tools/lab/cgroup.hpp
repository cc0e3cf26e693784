#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <vector>

namespace nearwire::lab {

// One folder of the cgroup2 hierarchy.
class Cgroup {
 public:
  // Where that hierarchy is mounted.
  static const std::filesystem::path& root();

  explicit Cgroup(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] std::vector<pid_t> processes() const;
  // User and system time of every process that has ever been in it or below it.
  [[nodiscard]] std::chrono::microseconds cpu_time() const;

  // From now on none of its threads returns to its program, though some may still be in the kernel.
  void begin_freeze() const;
  // Returns when every thread has stopped.
  void freeze() const;
  void thaw() const;

  void signal(int number) const;
  [[nodiscard]] bool wait_until_empty(std::chrono::milliseconds patience) const;
  // Sends SIGKILL and does not wait. Does nothing if it is not there.
  void begin_kill() const;
  // Returns when every process in it and below it has ended.
  void kill() const;
  // Kills, then removes it and all below it. Does nothing if it is not there.
  void destroy() const;

  // A number from one of its files that has a key and a number on each line.
  [[nodiscard]] int64_t field(const char* file, const std::string& key) const;

 private:
  std::filesystem::path path_;
};

}  // namespace nearwire::lab
