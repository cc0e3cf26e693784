#include "agent/agent.hpp"

#include <thread>

#include "agent/daemon/succession.hpp"
#include "agent/inside/inner_agent.hpp"
#include "base/error.hpp"
#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "control/client.hpp"
#include "control/status.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

// Adds a subcommand that does `act` to each chosen agent, even if some fail.
CLI::App* add_operation(CLI::App& agent, const std::string& name, const std::string& description,
                        std::function<void(const control::Client&)> act) {
  CLI::App* command = agent.add_subcommand(name, description);
  command->callback([&agent, agents = AgentChoice(*command), act = std::move(act)] {
    // The option may also come before the subcommand. The environment sets it in both places.
    const auto earlier = agent.get_option("--state-dir")->results();
    const char* variable = std::getenv("NEARWIRE_STATE_DIR");
    const bool came_earlier = !earlier.empty() && (variable == nullptr || earlier.back() != variable);
    std::vector<std::string> errors;
    for (const auto& folder :
         came_earlier ? std::vector<std::filesystem::path>{earlier.back()} : agents.certain_folders()) {
      try {
        act(control::Client::if_running(folder));
      } catch (const std::runtime_error& error) {
        errors.emplace_back(error.what());
      }
    }
    if (!errors.empty()) base::fail("{}", fmt::join(errors, "\n"));
  });
  return command;
}

void reload(const control::Client& agent) {
  const uint64_t restarts = agent.status().at("restarts");
  const json answer = agent.call("reload");
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(20);
  while (agent.status().at("worker_pid") == answer.at("worker_pid")) {
    if (std::chrono::steady_clock::now() > deadline)
      base::fail(
          "the agent has not taken up the reload: see its log, or restart it, which drops no connection");
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  // Another version may have other settings and defaults, so a difference counts only if a worker has failed.
  const bool has_failed = agent.status().at("restarts") > restarts + 1;
  const json in_force = agent.call("settings", {{"in_force", true}});
  for (const auto& [key, wanted] : answer.at("settings").items()) {
    if (has_failed && in_force.value(key, wanted) != wanted) {
      base::fail("the agent could not start with the new configuration, and has kept the old: see its log");
    }
  }
}

// Not an error, since a switch may be set before its VM arrives. But a misspelt name must not pass for done.
void warn_of_absent(const control::Client& agent, const std::vector<std::string>& names) {
  const json status = agent.status();
  for (const std::string& name : names) {
    if (control::has_vm(status, name)) continue;
    fmt::print(stderr, "nearwire: {} has no VM named {} now; the switch holds for one that comes\n",
               status.at("host").get<std::string>(), name);
  }
}

void add_operations(CLI::App& agent) {
  add_operation(agent, "drain", "Send every connection to TCP, and keep it there",
                [](const auto& client) { client.call("drain"); });
  add_operation(agent, "undrain", "Let connections use shared memory again",
                [](const auto& client) { client.call("undrain"); });
  const auto returns = std::make_shared<bool>();
  const auto for_removal = std::make_shared<bool>();
  CLI::App* leave =
      add_operation(agent, "leave", "Remove every VM, with no connection dropped, before uninstalling",
                    [returns, for_removal](const auto& client) {
                      client.call("leave", {{"on", !*returns}, {"for_removal", *for_removal}});
                    });
  leave->add_flag("--for-removal", *for_removal)->group("");
  leave->add_flag("--undo", *returns, "Register containers and discovered namespaces again");
  add_operation(agent, "reload", "Take up a new configuration or a new version, with no connection dropped",
                reload);

  const auto size = std::make_shared<std::string>();
  add_operation(
      agent, "budget", "Change the limit on shared memory",
      [size](const auto& client) {
        client.call("budget", {{"bytes", *size == "default" ? json() : json(agent::parse_size(*size))}});
      })
      ->add_option("size", *size, "Such as 128MiB, or `default` for the configured one")
      ->required();

  struct Switch {
    std::vector<std::string> vms;
    std::vector<std::string> ports;
    bool off = false;
  };
  const auto which = std::make_shared<Switch>();
  CLI::App* tcp = add_operation(
      agent, "tcp", "Send a VM's or a port's connections to TCP at once", [which](const auto& client) {
        if (which->vms.empty() && which->ports.empty()) base::fail("give --vm or --port");
        std::vector<uint16_t> ports;
        for (const std::string& word : which->ports)
          std::ranges::copy(agent::parse_ports(word), std::back_inserter(ports));
        if (ports.size() > control::kMostSwitches)
          base::fail("up to {} ports can be kept on TCP by command", control::kMostSwitches);
        client.call("tcp", {{"vms", which->vms}, {"ports", ports}, {"on", !which->off}});
        if (!which->off) warn_of_absent(client, which->vms);
      });
  tcp->add_option("--vm", which->vms, "A VM's name, or NAMESPACE/ for all pods of a Kubernetes namespace");
  tcp->add_option("--port", which->ports, "A port or a range such as 8000-8099, of either end")
      ->delimiter(',');
  tcp->add_flag("--undo", which->off, "Let them use shared memory again");
}

// A setting's value is TOML if it begins as TOML does. Earlier releases know only the bare form.
std::string as_setting(const std::string& text) {
  return text.find_first_of("[\"'") == 0 ? json(text).dump() : text;
}

const Command kAgent([](CLI::App& nearwire) {
  CLI::App* command =
      nearwire.add_subcommand("agent", "Run this host's agent, or adjust one that is running");
  const auto invocation = std::make_shared<agent::Invocation>();
  invocation->state_folder = control::kMachineStateFolder;
  command->add_option("--config", invocation->config_file,
                      fmt::format("A TOML file (default: {}, if it exists)", agent::kDefaultConfigFile));
  command
      ->add_option("--state-dir", invocation->state_folder, "Where the agent keeps its state and its socket")
      ->envname("NEARWIRE_STATE_DIR")
      ->capture_default_str();
  const CLI::Option* name =
      command->add_option("--name", "This host's name (default: the machine's)")->type_name("HOST");
  const CLI::Option* budget =
      command->add_option("--budget", "The most shared memory (default: auto, from 256MiB to 1GiB)")
          ->type_name("SIZE");
  command->add_option("--set", invocation->overrides, "Override a setting")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  const CLI::Option* check = command->add_flag("--check")->group("");
  const CLI::Option* worker = command->add_flag("--worker")->group("");
  command->require_subcommand(0, 1);
  add_operations(*command);
  command->add_subcommand("inside", "Run the agent inside a VM under QEMU (experimental)")->callback([] {
    agent::inside::serve("/run/nearwire-inside");
  });
  command->callback([=] {
    if (!command->get_subcommands().empty()) return;
    if (*worker) agent::work();
    if (*name) invocation->overrides.push_back("name=" + as_setting(name->as<std::string>()));
    if (*budget) invocation->overrides.push_back("budget=" + budget->as<std::string>());
    if (*check) return fmt::print("{}\n", agent::check_configuration(*invocation).dump());
    if (!invocation->config_file.empty())
      invocation->config_file = std::filesystem::absolute(invocation->config_file);
    invocation->state_folder = std::filesystem::absolute(invocation->state_folder);
    agent::supervise(*invocation);
  });
});

}  // namespace
}  // namespace nearwire::cli
