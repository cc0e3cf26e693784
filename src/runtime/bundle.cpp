#include "runtime/bundle.hpp"

#include <unistd.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/paths.hpp"
#include "control/places.hpp"
#include "front/common/sandbox.hpp"
#include "runtime/conmon.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::runtime {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr char kEnabled[] = "nearwire/enabled";
constexpr std::string_view kEnabledVariable = "NEARWIRE_ENABLED=";
constexpr char kName[] = "nearwire/name";
constexpr char kTenant[] = "nearwire/tenant";
constexpr char kKindInPod[] = "io.kubernetes.cri.container-type";

// A container's /dev is as a rule a tmpfs of its own. A mount point there needs no writable root, and leaves
// no trace in an image that is made from the container.
constexpr char kUsualPrefix[] = "/dev/nearwire";
constexpr char kOtherPrefix[] = "/.nearwire";
constexpr char kLauncher[] = "/bin/nearwire";
constexpr char kParts[] = "/lib/nearwire";

// The file may hold secrets in its variables, so its mode must stay as it is.
void rewrite(const fs::path& file, const json& document) {
  base::replace_file(file, {document.dump()}, static_cast<mode_t>(fs::status(file).permissions()));
}

bool is_deadly(const std::string& action) {
  return action.starts_with("SCMP_ACT_KILL") || action == "SCMP_ACT_TRAP";
}

// A rule with conditions on the arguments may or may not apply.
bool may_kill_for(const json& profile, std::string_view call) {
  bool has_rule = false;
  for (const json& rule : profile.value("syscalls", json::array())) {
    if (std::ranges::count(rule.at("names").get<std::vector<std::string>>(), call) == 0) continue;
    if (is_deadly(rule.at("action"))) return true;
    has_rule |= rule.value("args", json::array()).empty();
  }
  return !has_rule && is_deadly(profile.at("defaultAction"));
}

}  // namespace

Bundle::Bundle(const fs::path& folder)
    : file_(folder / "config.json"), config_(json::parse(base::read_file(file_))) {}

std::string Bundle::annotation(const std::string& key) const {
  return config_.value("annotations", json::object()).value(key, "");
}

bool Bundle::is_in_pod() const {
  return !annotation(kKindInPod).empty();
}

bool Bundle::is_pods_sandbox() const {
  return annotation(kKindInPod) == "sandbox";
}

std::optional<bool> Bundle::wish() const {
  std::string word = annotation(kEnabled);
  for (const std::string variable : config_.at("process").value("env", json::array())) {
    if (word.empty() && variable.starts_with(kEnabledVariable))
      word = variable.substr(kEnabledVariable.size());
  }
  if (word.empty()) return std::nullopt;
  std::ranges::transform(word, word.begin(), [](unsigned char letter) { return std::tolower(letter); });
  if (word != "true" && word != "false")
    base::fail("{} is '{}', and should be true or false", kEnabled, word);
  return word == "true";
}

// A pod's owner is not trusted to choose its name or tenant.
std::string Bundle::human_name(const std::string& id) const {
  if (is_in_pod())
    return annotation("io.kubernetes.cri.sandbox-namespace") + "/" +
           annotation("io.kubernetes.cri.sandbox-name");
  for (const std::string& name :
       {annotation(kName), annotation("nerdctl/name"), name_from_conmon(getppid())}) {
    if (!name.empty()) return name;
  }
  constexpr size_t kRandomIdSize = 64;
  return id.size() == kRandomIdSize ? config_.value("hostname", id) : id;
}

// Pods have addresses that are unique in their cluster. Other containers have the same ones on every host.
std::string Bundle::tenant() const {
  if (is_in_pod()) return "kubernetes";
  return annotation(kTenant).empty() ? control::machines_tenant() : annotation(kTenant);
}

void Bundle::mount_nearwire() {
  json& mounts = config_["mounts"];
  std::string prefix = kOtherPrefix;
  for (const json& mount : mounts) {
    if (mount.at("destination") == "/dev")
      prefix = mount.value("type", "") == "tmpfs" ? kUsualPrefix : kOtherPrefix;
  }
  for (const char* part : {kLauncher, kParts}) {
    mounts.push_back({{"destination", prefix + part},
                      {"type", "bind"},
                      {"source", fs::canonical(base::install_prefix().native() + part)},
                      {"options", {"bind", "ro", "nosuid", "nodev"}}});
  }
}

void Bundle::put_under_nearwire(json& process) const {
  std::vector<std::string> command = launcher();
  for (const std::string word : process.at("args")) command.push_back(word);
  process["args"] = command;
  const json profile = config_.value("/linux/seccomp"_json_pointer, json());
  if (profile.is_null()) return;
  const bool may_kill = std::ranges::any_of(
      front::kCallsBeforeTrial, [&](std::string_view call) { return may_kill_for(profile, call); });
  process["env"].push_back(std::string(front::kTrialVariable) + (may_kill ? "no" : "yes"));
}

void Bundle::adopt(const std::string& id) {
  config_["annotations"][kName] = human_name(id);
  if (launcher().empty()) {
    mount_nearwire();
    // A pod's sandbox only holds its namespaces.
    if (!is_pods_sandbox()) put_under_nearwire(config_.at("process"));
  }
  rewrite(file_, config_);
}

std::vector<std::string> Bundle::launcher() const {
  for (const json& mount : config_.value("mounts", json::array())) {
    for (const std::string prefix : {kUsualPrefix, kOtherPrefix}) {
      if (mount.at("destination") == prefix + kLauncher) return {prefix + kLauncher, "run", "--"};
    }
  }
  return {};
}

std::optional<control::VmSpec> Bundle::vm(int pid) const {
  if (launcher().empty() || (is_in_pod() && !is_pods_sandbox())) return std::nullopt;
  const json& namespaces = config_.at("linux").at("namespaces");
  const auto network = std::find_if(namespaces.begin(), namespaces.end(),
                                    [](const json& each) { return each.at("type") == "network"; });
  if (network == namespaces.end()) return std::nullopt;
  control::VmSpec vm{annotation(kName), network->value("path", ""), {}, tenant()};
  // An agent that runs in a pod sees the host's processes, but not its mounts.
  if (vm.netns.empty() || is_pods_sandbox()) vm.netns = fmt::format("/proc/{}/ns/net", pid);
  if (fs::equivalent(vm.netns, "/proc/self/ns/net")) return std::nullopt;
  // No code of the container's has run yet, so these are the addresses that its runtime gave it.
  vm.addresses = sockets::addresses_of_netns(sockets::open_netns(vm.netns).get());
  return vm.addresses.empty() ? std::nullopt : std::optional(vm);
}

void Bundle::adopt_command(const fs::path& process_file) const {
  json process = json::parse(base::read_file(process_file));
  put_under_nearwire(process);
  rewrite(process_file, process);
}

}  // namespace nearwire::runtime
