// A chained CNI plugin: it registers each container with this host's agent. See nearwire-cni(8).
#include <cstdlib>
#include <iostream>
#include <map>
#include <set>
#include <sstream>

#include "base/error.hpp"
#include "cni/reload.hpp"
#include "control/client.hpp"
#include "control/enrolments.hpp"
#include "control/fields.hpp"
#include "control/places.hpp"

namespace nearwire::cni {
namespace {

using nlohmann::json;

// The versions of CNI in which a result lists its addresses under "ips".
constexpr std::array kVersions{"0.3.0", "0.3.1", "0.4.0", "1.0.0", "1.1.0"};

// The specification's error codes. From 100 on they are a plugin's own.
enum Code {
  kIncompatibleVersion = 1,
  kBadEnvironment = 4,
  kUndecodable = 6,
  kBadConfiguration = 7,
  kNotAvailable = 50,
  kAgentFailed = 100
};

struct Failure : std::runtime_error {
  Failure(Code kind, const std::string& message) : std::runtime_error(message), code(kind) {}
  Code code;
};

std::string variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  if (value == nullptr || *value == '\0') throw Failure(kBadEnvironment, fmt::format("{} is not set", name));
  return value;
}

const json& previous_result(const json& configuration) {
  if (!configuration.contains("prevResult")) {
    throw Failure(kBadConfiguration, "nearwire must be chained after the plugin that gives out addresses");
  }
  control::check_fields(configuration, "object", {"prevResult"});
  return configuration["prevResult"];
}

// The container's addresses. A result may also list addresses of interfaces on the host's side.
std::vector<std::string> addresses_in(const json& result) {
  std::vector<std::string> addresses;
  for (const json& ip : result.value("ips", json::array())) {
    control::check_fields(ip, "number", {"interface"});
    control::check_fields(ip, "string", {"address"});
    const int interface = ip.value("interface", -1);
    if (interface >= 0 && result.at("interfaces").at(interface).value("sandbox", "").empty()) continue;
    const std::string with_prefix = ip.at("address");
    addresses.push_back(with_prefix.substr(0, with_prefix.find('/')));
  }
  return addresses;
}

std::string attachment_name(const std::string& container, const std::string& interface) {
  return container + "/" + interface;
}

std::string this_attachment() {
  return attachment_name(variable("CNI_CONTAINERID"), variable("CNI_IFNAME"));
}

// Kubernetes names the pod in CNI_ARGS. Podman puts the container's name in both places.
std::string human_name() {
  const char* given = std::getenv("CNI_ARGS");  // NOLINT(concurrency-mt-unsafe)
  std::istringstream pairs(given != nullptr ? given : "");
  std::map<std::string, std::string> arguments;
  for (std::string key; std::getline(pairs, key, '=');) std::getline(pairs, arguments[key], ';');
  const std::string& space = arguments["K8S_POD_NAMESPACE"];
  const std::string& pod = arguments["K8S_POD_NAME"];
  if (pod.empty()) return this_attachment();
  return space.empty() || space == pod ? pod : space + "/" + pod;
}

class Network {
 public:
  explicit Network(const json& configuration)
      : configuration_(configuration),
        name_(configuration.at("name")),
        state_folder_(configuration.value("stateDir", control::kMachineStateFolder)),
        required_(configuration.value("required", false)) {}

  void add() const {
    control::check_fields(configuration_, "string", {"tenant"});
    const std::string attachment = this_attachment();
    const control::VmSpec vm{human_name(), variable("CNI_NETNS"),
                             addresses_in(previous_result(configuration_)),
                             configuration_.value("tenant", name_)};
    attempt(required_, [&] { control::Enrolments(state_folder_).enrol(attachment, name_, vm); });
    std::cout << previous_result(configuration_) << '\n';
  }

  void check() const {
    const std::string attachment = this_attachment();
    attempt(required_, [&] {
      const auto enrolment = control::Enrolments(state_folder_).find_or_recall(attachment);
      const std::string name = enrolment ? enrolment->vm.name : attachment;
      const json vms = agent().status().at("vms");
      if (std::none_of(vms.begin(), vms.end(), [&](const json& vm) { return vm.at("name") == name; }))
        base::fail("{} is not registered with the agent", name);
    });
  }

  // The runtime deletes the container's link next, and no FIN can get out after that. So the connections that
  // other VMs still have to it are reset.
  void remove(const std::string& attachment) const {
    attempt(false, [&] {
      // An agent of an earlier release knows the VM only by its name.
      if (!control::Enrolments(state_folder_).withdraw(attachment)) agent().end(attachment);
    });
  }

  // A link that comes back changes nothing. If it has not by `grace` after `reloader` ends, it is lost.
  void await_return(const std::string& attachment, pid_t reloader, std::chrono::milliseconds grace) const {
    attempt(false, [&] {
      control::Enrolments(state_folder_).mark_for_reload(attachment, reloader);
      after_end_of(reloader, grace, [&] {
        control::Enrolments enrolments(state_folder_);
        const auto enrolment = enrolments.find(attachment);
        if (enrolment && enrolment->reloader == reloader) enrolments.withdraw(attachment);
      });
    });
  }

  void collect_garbage() const {
    std::set<std::string> valid;
    // The first edition of 1.1.0 had the second name for the list.
    for (const char* key : {"cni.dev/valid-attachments", "cni.dev/attachments"}) {
      for (const json& each : configuration_.value(key, json::array()))
        valid.insert(attachment_name(each.at("containerID"), each.at("ifname")));
    }
    for (const control::Enrolment& each : control::read_enrolments(state_folder_)) {
      if (each.network == name_ && !valid.contains(each.holder)) remove(each.holder);
    }
    // The agent keeps its VMs even if the state folder is emptied.
    attempt(false, [&] {
      for (const std::string holder : agent().call("recall_holders", {{"network", name_}})) {
        if (!valid.contains(holder)) remove(holder);
      }
    });
  }

  void report_readiness() const {
    if (required_)
      attempt(
          true, [&] { static_cast<void>(agent().status()); }, kNotAvailable);
  }

 private:
  // A container without Nearwire still works, so by default no trouble with the agent stops it.
  static void attempt(bool required, const std::function<void()>& act, Code code = kAgentFailed) try {
    act();
  } catch (const std::runtime_error& error) {
    if (required) throw Failure(code, error.what());
    std::cerr << "nearwire: " << error.what() << '\n';
  }

  [[nodiscard]] control::Client agent() const { return control::Client::if_running(state_folder_); }

  const json& configuration_;
  std::string name_;
  std::string state_folder_;
  bool required_;
};

void act_on(const std::string& command, const json& configuration) {
  control::check_fields(configuration, "string", {"cniVersion", "name", "stateDir"});
  control::check_fields(configuration, "boolean", {"required"});
  const std::string version = configuration.at("cniVersion");
  if (std::ranges::find(kVersions, version) == kVersions.end()) {
    throw Failure(kIncompatibleVersion,
                  fmt::format("CNI {} is not one of {}", version, fmt::join(kVersions, ", ")));
  }
  const Network network(configuration);
  if (command == "ADD") return network.add();
  if (command == "CHECK") return network.check();
  if (command == "DEL") {
    const pid_t caller = getppid();
    const auto grace = grace_of(caller);
    return grace ? network.await_return(this_attachment(), caller, *grace)
                 : network.remove(this_attachment());
  }
  if (command == "GC") return network.collect_garbage();
  if (command == "STATUS") return network.report_readiness();
  throw Failure(kBadEnvironment,
                fmt::format("CNI_COMMAND is {}, not ADD, CHECK, DEL, GC, STATUS or VERSION", command));
}

int report(Code code, const char* message) {
  const json error{{"cniVersion", kVersions.back()}, {"code", code}, {"msg", message}};
  std::cout << error.dump(-1, ' ', false, json::error_handler_t::replace) << '\n';
  return EXIT_FAILURE;
}

int run() try {
  const std::string command = variable("CNI_COMMAND");
  if (command == "VERSION") {
    std::cout << json{{"cniVersion", kVersions.back()}, {"supportedVersions", kVersions}} << '\n';
  } else {
    act_on(command, json::parse(std::cin));
  }
  return EXIT_SUCCESS;
} catch (const Failure& failure) {
  return report(failure.code, failure.what());
} catch (const json::parse_error& error) {
  return report(kUndecodable, error.what());
} catch (const std::exception& error) {
  return report(kBadConfiguration, error.what());
}

}  // namespace
}  // namespace nearwire::cni

int main() {  // NOLINT(bugprone-exception-escape)
  return nearwire::cni::run();
}
