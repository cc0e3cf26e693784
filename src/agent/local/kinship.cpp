#include "agent/local/kinship.hpp"

#include <fmt/format.h>
#include <linux/capability.h>

#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>

namespace nearwire::agent {
namespace {

std::string field_in(const std::string& status, const std::string& name) {
  const size_t start = status.find("\n" + name + ":");
  if (start == std::string::npos) return {};
  const size_t value = start + name.size() + 2;
  return status.substr(value, status.find('\n', value) - value);
}

// The real, effective, saved and file system's.
bool are_all_one(const std::string& ids) {
  std::istringstream words(ids);
  return std::set<std::string>(std::istream_iterator<std::string>(words), {}).size() == 1;
}

bool does_yama_allow(const std::string& status) {
  int scope = 0;  // the file is missing without Yama
  std::ifstream("/proc/sys/kernel/yama/ptrace_scope") >> scope;
  const uint64_t capabilities = std::strtoull(field_in(status, "CapEff").c_str(), nullptr, 16);
  return scope == 0 || (scope < 3 && (capabilities >> CAP_SYS_PTRACE & 1) != 0);
}

}  // namespace

// Nothing shows a Landlock domain, but only a process with no_new_privs or CAP_SYS_ADMIN can enter one.
to_broker::Kinship kinship_of(const Process& process, uint8_t flags) {
  if ((flags & wire::Meet::kKeepsApart) != 0) return {};
  const uint64_t failures = failed_looks();
  const std::string label = process.read("attr/current");
  std::string traits = label + process.read("cgroup");
  for (const char* link : {"exe", "ns/user", "ns/pid"}) {
    std::error_code error;
    traits += std::filesystem::read_symlink(fmt::format("/proc/{}/{}", process.pid(), link), error).string();
    if (error) return {};
  }
  const std::string status = process.read("status");  // last, to show that the id was still its own
  if (status.empty() || failed_looks() != failures) return {};
  for (const char* name : {"Uid", "Gid", "Groups", "CapPrm", "CapEff", "NoNewPrivs", "Seccomp_filters"})
    traits += "\n" + field_in(status, name);
  return {traits, (flags & wire::Meet::kIsNotDumpable) == 0 && are_all_one(field_in(status, "Uid")) &&
                      are_all_one(field_in(status, "Gid")) && field_in(status, "NoNewPrivs") == "\t0" &&
                      (label.empty() || label.starts_with("unconfined")) && does_yama_allow(status)};
}

}  // namespace nearwire::agent
