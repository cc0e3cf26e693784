#include "runtime/profiles.hpp"

#include <algorithm>

#include "front/common/sandbox.hpp"

namespace nearwire::runtime {
namespace {

using nlohmann::json;

// The launcher makes these, and so does a dynamic linker that loads the library.
constexpr std::string_view kCallsToStart[] = {
    "access", "arch_prctl", "brk",    "close",           "execve",         "futex",  "geteuid", "getrandom",
    "mmap",   "mprotect",   "munmap", "newfstatat",      "open",           "openat", "pread64", "prlimit64",
    "read",   "readlink",   "rseq",   "set_robust_list", "set_tid_address"};
// These may be refused, as long as the caller survives. The engines' defaults restrict the flags of `clone`,
// and older ones do not know `rseq`.
constexpr std::string_view kCallsThatMayFail[] = {"clone", "rseq"};

bool permits(const std::string& action, std::string_view call) {
  return action == "SCMP_ACT_ALLOW" || action == "SCMP_ACT_LOG" ||
         (action == "SCMP_ACT_ERRNO" && std::ranges::count(kCallsThatMayFail, call) > 0);
}

// A rule with conditions on the arguments may or may not apply.
bool allows(const json& profile, std::string_view call) {
  bool has_rule = false;
  for (const json& rule : profile.value("syscalls", json::array())) {
    if (std::ranges::count(rule.at("names").get<std::vector<std::string>>(), call) == 0) continue;
    if (!permits(rule.at("action"), call)) return false;
    has_rule |= rule.value("args", json::array()).empty();
  }
  return has_rule || permits(profile.at("defaultAction"), call);
}

}  // namespace

bool allows_trial(const json& seccomp) {
  const auto is_allowed = [&](std::string_view call) { return allows(seccomp, call); };
  return std::ranges::all_of(kCallsToStart, is_allowed) &&
         std::ranges::all_of(front::kCallsBeforeTrial, is_allowed);
}

bool is_usual_apparmor(std::string_view profile) {
  constexpr std::string_view kWhole[] = {"", "unconfined", "docker-default", "nerdctl-default",
                                         "cri-containerd.apparmor.d"};
  // A version follows these.
  return profile.starts_with("containers-default-") || profile.starts_with("crio-default") ||
         std::ranges::count(kWhole, profile) > 0;
}

}  // namespace nearwire::runtime
