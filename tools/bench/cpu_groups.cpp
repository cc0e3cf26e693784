#include "bench/cpu_groups.hpp"

#include <unistd.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "lab/cgroup.hpp"

namespace nearwire::bench {
namespace {

constexpr int kPeriodMicroseconds = 100'000;
const char* const kOlderRoot = "/sys/fs/cgroup/cpu";

}  // namespace

CpuGroups::CpuGroups(const lab::Site& site) : unified_(site.cgroup()), groups_(unified_) {
  if (exists(std::filesystem::path(kOlderRoot) / "cpu.shares")) {
    groups_ = kOlderRoot / unified_.filename();
    create_directory(groups_);
  } else if (exists(unified_ / "cpu.weight")) {
    base::write_file(unified_ / "cgroup.subtree_control", "+cpu");
  } else {
    base::fail("benchmarks need the CPU controller: try `echo +cpu > {}/cgroup.subtree_control`",
               lab::Cgroup::root().string());
  }
}

CpuGroups::~CpuGroups() {
  if (groups_ == unified_) return;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(groups_, ignored)) rmdir(entry.path().c_str());
  rmdir(groups_.c_str());
}

Words CpuGroups::joining(const std::string& part) const {
  create_directory(unified_ / part);
  create_directory(groups_ / part);
  return {"sh", "-c", R"(echo $$ > "$0/cgroup.procs" && echo $$ > "$1/cgroup.procs" && shift && exec "$@")",
          unified_ / part, groups_ / part};
}

void CpuGroups::set_quota(const std::string& part, double cores) const {
  create_directory(groups_ / part);
  const std::string time = std::to_string(std::lround(cores * kPeriodMicroseconds));
  if (groups_ == unified_) {
    base::write_file(groups_ / part / "cpu.max",
                     fmt::format("{} {}", cores > 0 ? time : "max", kPeriodMicroseconds));
  } else {
    base::write_file(groups_ / part / "cpu.cfs_quota_us", cores > 0 ? time : "-1");
  }
}

int64_t CpuGroups::throttled_periods(const std::string& part) const {
  return lab::Cgroup(groups_ / part).field("cpu.stat", "nr_throttled");
}

}  // namespace nearwire::bench
