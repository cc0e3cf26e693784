// A chained CNI plugin: it registers each container with this host's agent. See nearwire-cni(8).
#include <cstdlib>
#include <iostream>

#include "base/error.hpp"
#include "control/client.hpp"
#include "control/places.hpp"

namespace nearwire::cni {
namespace {

using nlohmann::json;

// Those whose results list their addresses as "ips".
constexpr std::array kVersions{"0.3.0", "0.3.1", "0.4.0", "1.0.0"};

// The specification's error codes. From 100 on they are a plugin's own.
enum Code {
  kIncompatibleVersion = 1,
  kBadEnvironment = 4,
  kUndecodable = 6,
  kBadConfiguration = 7,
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
  return configuration["prevResult"];
}

// Leaves out those of interfaces on the host's side.
std::vector<std::string> addresses_in(const json& result) {
  std::vector<std::string> addresses;
  for (const json& ip : result.value("ips", json::array())) {
    const int interface = ip.value("interface", -1);
    if (interface >= 0 && result.at("interfaces").at(interface).value("sandbox", "").empty()) continue;
    const std::string with_prefix = ip.at("address");
    addresses.push_back(with_prefix.substr(0, with_prefix.find('/')));
  }
  return addresses;
}

// A container without Nearwire still works, so by default no trouble with the agent stops it.
void with_agent(const json& configuration, bool required,
                const std::function<void(const control::Client&)>& act) {
  const std::string folder = configuration.value("stateDir", control::kMachineStateFolder);
  try {
    act(control::Client::if_running(folder));
  } catch (const std::runtime_error& error) {
    if (required) throw Failure(kAgentFailed, error.what());
    std::cerr << "nearwire: " << error.what() << '\n';
  }
}

void confirm(const control::Client& agent, const std::string& name) {
  const json vms = agent.status().at("vms");
  if (std::none_of(vms.begin(), vms.end(), [&](const json& vm) { return vm.at("name") == name; })) {
    base::fail("{} is not registered with the agent", name);
  }
}

void act_on(const std::string& command, const json& configuration) {
  const std::string version = configuration.at("cniVersion");
  if (std::ranges::find(kVersions, version) == kVersions.end()) {
    throw Failure(kIncompatibleVersion,
                  fmt::format("CNI {} is not one of {}", version, fmt::join(kVersions, ", ")));
  }
  control::VmSpec vm;
  vm.name = variable("CNI_CONTAINERID") + "/" + variable("CNI_IFNAME");
  const bool required = configuration.value("required", false);
  if (command == "ADD") {
    vm.netns = variable("CNI_NETNS");
    vm.addresses = addresses_in(previous_result(configuration));
    vm.tenant = configuration.value("tenant", configuration.at("name").get<std::string>());
    with_agent(configuration, required, [&](const auto& agent) { agent.add(vm); });
    std::cout << previous_result(configuration) << '\n';
  } else if (command == "CHECK") {
    with_agent(configuration, required, [&](const auto& agent) { confirm(agent, vm.name); });
  } else if (command == "DEL") {
    // Its link goes next, so a partner that is still connected would wait for ever.
    with_agent(configuration, false, [&](const auto& agent) { agent.remove(vm.name, true); });
  } else {
    throw Failure(kBadEnvironment, fmt::format("CNI_COMMAND is {}, not ADD, CHECK, DEL or VERSION", command));
  }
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
