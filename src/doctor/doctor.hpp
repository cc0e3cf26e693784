// Checks that this machine can run Nearwire. Kernel features are tried for real, in a scratch network
// namespace.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace nearwire::doctor {

enum class Outcome {
  kOk,
  kSkipped,
  kWarning,  // Nearwire runs, with less than it could do
  kFailed,
};
NLOHMANN_JSON_SERIALIZE_ENUM(Outcome, {{Outcome::kOk, "ok"},
                                       {Outcome::kSkipped, "skipped"},
                                       {Outcome::kWarning, "warning"},
                                       {Outcome::kFailed, "failed"}})

struct Finding {
  std::string check;
  Outcome outcome;
  std::string detail;
  std::string fix;  // for a warning or a failure
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Finding, check, outcome, detail, fix)

// With an empty `config_file`, checks the default one. A VM under QEMU is checked as a guest if `is_guest` is
// set, or if it has any of what a guest needs.
std::vector<Finding> examine(const std::string& config_file,
                             const std::vector<std::filesystem::path>& state_folders, bool is_guest);

}  // namespace nearwire::doctor
