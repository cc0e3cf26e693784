// A memory cgroup, and the bound that its limit puts on the channels of its processes.
//
// The kernel stops a cgroup's socket buffers from growing at its limit. Ring pages are the host's, but unread
// bytes become the reader's own when they are copied, as before an exec, and when its VM moves. So the pools
// of a group's channels together may have a quarter of its limit. Past that, writers use TCP, where the
// kernel's own rules apply.
#pragma once

#include <filesystem>
#include <memory>

#include "agent/common/quota.hpp"
#include "agent/common/scheduling.hpp"

namespace nearwire::agent {

// How far a process's cgroups are from their nearest limit. `cgroups` is the text of /proc/PID/cgroup.
int64_t unused_memory(const std::string& cgroups);

class MemoryGroup {
 public:
  // The same object for all processes of one cgroup. `cgroups` is the text of /proc/PID/cgroup. Call it on
  // the loop.
  static std::shared_ptr<MemoryGroup> of(const std::string& cgroups);

  // `limit_file` is the name that the limit has in `folder`, and in each folder above it.
  MemoryGroup(std::filesystem::path folder, const char* limit_file)
      : folder_(std::move(folder)), limit_file_(limit_file) {}

  [[nodiscard]] const std::shared_ptr<Share>& share() const { return share_; }
  // How many more bytes may be claimed. A new limit is noticed within a few seconds.
  int64_t room();

 private:
  std::filesystem::path folder_;
  const char* limit_file_;
  std::shared_ptr<Share> share_ = std::make_shared<Share>(std::make_shared<Quota>(0));
  Clock::time_point limit_expiry_;
};

}  // namespace nearwire::agent
