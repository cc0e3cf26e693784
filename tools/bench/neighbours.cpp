#include "bench/neighbours.hpp"

#include <fmt/format.h>

#include <fstream>

#include "base/files.hpp"

namespace nearwire::bench {
namespace {

constexpr int kPeriodMicroseconds = 100'000;

// A machine gives its CPU controller either to this older hierarchy, or to the one that the lab is in.
const char* const kLegacyRoot = "/sys/fs/cgroup/cpu";

std::filesystem::path legacy_cgroup(const Rig& rig) {
  return kLegacyRoot / rig.lab().cgroup().filename();
}

bool is_unified(const Rig& rig) {
  return exists(rig.lab().cgroup() / "cpu.max");
}

}  // namespace

Hogs::Hogs(const Rig& rig) {
  for (const int cpu : rig.cpus()) {
    const Pinned pinned({cpu});
    threads_.emplace_back([](const std::stop_token& stop) {
      while (!stop.stop_requested()) continue;
    });
  }
}

Quota::Quota(const Rig& rig, double cores) : rig_(rig) {
  const auto microseconds = static_cast<int>(cores * kPeriodMicroseconds);
  if (is_unified(rig)) {
    base::write_file(rig.lab().cgroup() / "cpu.max", fmt::format("{} {}", microseconds, kPeriodMicroseconds));
    return;
  }
  create_directory(legacy_cgroup(rig));
  base::write_file(legacy_cgroup(rig) / "cpu.cfs_quota_us", std::to_string(microseconds));
  for (const pid_t pid : rig.processes()) std::ofstream(legacy_cgroup(rig) / "cgroup.procs") << pid;
}

Quota::~Quota() {
  if (is_unified(rig_)) {
    std::ofstream(rig_.lab().cgroup() / "cpu.max") << "max";
    return;
  }
  std::ifstream members(legacy_cgroup(rig_) / "cgroup.procs");
  for (pid_t pid = 0; members >> pid;)
    std::ofstream(std::filesystem::path(kLegacyRoot) / "cgroup.procs") << pid;
  rmdir(legacy_cgroup(rig_).c_str());
}

}  // namespace nearwire::bench
