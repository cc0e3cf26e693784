// Limits for a running stream program. Each leaves it more than it needs on plain TCP, and far less than a
// careless library would take. They last until the object is destroyed, and allow for the program's end.
#pragma once

#include <sys/resource.h>

#include <filesystem>
#include <map>
#include <string>

namespace nearwire::chaos {

// Descriptors, address space, locked memory and queued signals.
class TightRlimits {
 public:
  explicit TightRlimits(pid_t process);
  ~TightRlimits();
  TightRlimits(const TightRlimits&) = delete;
  TightRlimits& operator=(const TightRlimits&) = delete;

  // How many limits it has lowered. It is 0 if the program had ended.
  [[nodiscard]] size_t count() const { return before_.size(); }

 private:
  void lower(__rlimit_resource resource, rlim_t limit);

  pid_t process_;
  std::map<__rlimit_resource, rlimit> before_;
};

// With cgroup v1 the program moves to a memory cgroup of its own. With v2 its whole VM is limited.
class TightMemory {
 public:
  TightMemory(pid_t process, const std::filesystem::path& vm_cgroup);
  ~TightMemory();
  TightMemory(const TightMemory&) = delete;
  TightMemory& operator=(const TightMemory&) = delete;

  // The bytes that count against the limit. It is 0 if the limit has gone with its VM.
  [[nodiscard]] int64_t charged() const;

 private:
  pid_t process_;
  bool is_v1_;
  std::filesystem::path cgroup_;
};

}  // namespace nearwire::chaos
