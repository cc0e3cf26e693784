#include "cli/lab.hpp"

#include <fmt/format.h>

#include <memory>

#include "base/error.hpp"
#include "cli/command.hpp"
#include "cli/run.hpp"
#include "lab/build.hpp"
#include "lab/daemon.hpp"
#include "lab/faults.hpp"
#include "lab/lifecycle.hpp"
#include "lab/migration.hpp"
#include "lab/verify.hpp"
#include "launch/launch.hpp"

namespace nearwire::cli {
namespace {

using lab::Host;
using lab::Lab;
using lab::Vm;

// What any of the commands may be given. Only one of them runs.
struct Arguments {
  lab::Plan plan;
  lab::MigrationOptions migration;
  std::string vm;
  std::string host;
  std::string vm_or_host;
  std::vector<std::string> command;
  double percent = 0;
  bool ipv6 = false;
  bool plain = false;
  bool json = false;
};
using Shared = std::shared_ptr<Arguments>;

// Adds a command that changes a lab which is up.
template <typename Action>
CLI::App* add_action(CLI::App& parent, const char* name, const char* description, Action action) {
  return parent.add_subcommand(name, description)->callback([action] {
    lab::require_privilege();
    action(Lab());
  });
}

// Adds one that takes a VM or a host, and calls `action` with the lab and that.
template <typename Action>
CLI::App* add_action_on_either(CLI::App& parent, const Shared& given, const char* name,
                               const char* description, Action action) {
  CLI::App* command = add_action(parent, name, description, [given, action](const Lab& lab) {
    if (given->vm_or_host.starts_with("host")) return action(lab, lab.host(given->vm_or_host));
    return action(lab, lab.vm(given->vm_or_host));
  });
  command->add_option("name", given->vm_or_host, "A VM or a host, such as vm0 or host0")->required();
  return command;
}

template <typename Action>
CLI::App* add_action_on_host(CLI::App& parent, const Shared& given, const char* name, const char* description,
                             Action action) {
  CLI::App* command = add_action(parent, name, description,
                                 [given, action](const Lab& lab) { action(lab, lab.host(given->host)); });
  command->add_option("host", given->host, "Such as host0")->required();
  return command;
}

void define_building(CLI::App& parent, const Shared& given) {
  lab::Plan& plan = given->plan;
  CLI::App* up = parent.add_subcommand("up", "Build a lab, and return when all of it is ready");
  up->add_option("--hosts", plan.hosts, "How many hosts")->capture_default_str();
  up->add_option("--vms", plan.vms, "How many VMs on each host")->capture_default_str();
  up->add_option("--budget", plan.budget, "Shared memory that each agent may grant, such as 64MiB");
  up->add_option("--set", plan.settings, "KEY=VALUE: a setting for every agent");
  up->add_option("--mtu", plan.mtu, "Of every link")->capture_default_str();
  up->add_flag("!--no-agents", plan.agents, "Build the network and the hypervisor alone");
  up->add_option("--machines", plan.machines,
                 "Join labs over VXLAN: every machine's IPv4 address, with commas")
      ->delimiter(',');
  up->add_option("--machine", plan.machine, "This machine's position in --machines, from 0");
  up->add_option("--vxlan-port", plan.vxlan_port, "UDP port of the tunnels")->capture_default_str();
  up->add_option("--key-file", plan.key_file, "The key that the agents of all the machines share")
      ->check(CLI::ExistingFile);
  up->callback([given] { lab::up(given->plan); });

  parent.add_subcommand("down", "End every process of the lab, and remove it")->callback([] { lab::down(); });
}

void print_list(const nlohmann::json& all) {
  const auto text = [](const nlohmann::json& part, const char* key) {
    return part.at(key).get<std::string>();
  };
  static constexpr char kRow[] = "{:<8} {:<8} {:<14} {}\n";
  fmt::print(kRow, "NAME", "HOST", "ADDRESS", "STATE");
  for (const auto& host : all.at("hosts")) {
    fmt::print(kRow, text(host, "name"), "-", text(host, "address"),
               host.at("partitioned") ? "partitioned" : text(host, "state"));
  }
  for (const auto& vm : all.at("vms")) {
    fmt::print(kRow, text(vm, "name"), text(vm, "host"), text(vm, "address"), text(vm, "state"));
  }
}

void become(std::vector<std::string>& command, bool plain) {
  try {
    if (!plain) launch::exec(command);
    launch::remove_from_preload();
    execvp(command[0].c_str(), lab::as_arguments(command).data());
    base::fail_errno("cannot run {}", command[0]);
  } catch (const std::system_error& error) {
    fmt::print(stderr, "nearwire: {}\n", error.what());
    throw CLI::RuntimeError(error.code() == std::errc::no_such_file_or_directory ? 127
                                                                                 : 126);  // as shells do
  }
}

void define_use(CLI::App& parent, const Shared& given) {
  CLI::App* list = parent.add_subcommand("list", "Show every host and VM");
  list->add_flag("--json", given->json, "Print JSON");
  list->callback([given] {
    if (given->json) return fmt::print("{}\n", Lab().describe().dump(2));
    print_list(Lab().describe());
  });

  CLI::App* addr = parent.add_subcommand("addr", "Print a VM's address");
  addr->add_option("vm", given->vm, "Such as vm0")->required();
  addr->add_flag("--ipv6", given->ipv6, "The IPv6 address, not the IPv4 one");
  addr->callback([given] {
    const Vm vm = Lab().vm(given->vm);
    fmt::print("{}\n", given->ipv6 ? vm.ipv6() : vm.ipv4());
  });

  add_action(parent, "verify", "Check that no page is shared between hosts", [](const Lab& lab) {
    fmt::print("no page is shared between hosts ({} shared files checked)\n", lab::verify(lab));
  });

  CLI::App* exec = add_action(parent, "exec", "Become a program inside a VM", [given](const Lab& lab) {
    lab.enter(lab.vm(given->vm));
    become(given->command, given->plain);
  });
  exec->add_flag("--plain", given->plain, "Without Nearwire");
  exec->add_option("vm", given->vm, "Such as vm0")->required();
  add_command_words(*exec, given->command);
}

void add_migration_options(CLI::App& command, Arguments& given) {
  const CLI::Range up_to_an_hour(0, 3'600'000);
  command
      .add_option("--blackout-ms", given.migration.blackout_ms,
                  "Keep the VM frozen and silent this much longer")
      ->check(up_to_an_hour);
  command.add_flag("--freeze-first", given.migration.freeze_first,
                   "Freeze the VM before its channels are sealed");
  command.add_flag("--criu", given.migration.criu, "Have CRIU dump and restore the VM's programs")
      ->excludes("--freeze-first");
  command
      .add_option("--delay-events-ms", given.migration.delay_events_ms,
                  "Tell the agents of the arrival this late")
      ->check(up_to_an_hour);
  command.add_flag("--json", given.json, "Print where the time went");
}

void define_migration(CLI::App& parent, const Shared& given) {
  CLI::App* migrate =
      add_action(parent, "migrate", "Move a running VM to another host", [given](const Lab& lab) {
        const Vm vm = lab.vm(given->vm);
        const nlohmann::json report = lab::migrate(lab, vm, lab.host(given->host), given->migration);
        if (given->json) fmt::print("{}\n", report.dump());
      });
  migrate->add_option("vm", given->vm, "Such as vm0")->required();
  migrate->add_option("host", given->host, "Such as host1")->required();
  add_migration_options(*migrate, *given);

  CLI::App* evacuate =
      add_action_on_host(parent, given, "evacuate", "Move all of a host's VMs to the other hosts",
                         [given](const Lab& lab, Host host) {
                           const nlohmann::json reports = lab::evacuate(lab, host, given->migration);
                           if (given->json) fmt::print("{}\n", reports.dump());
                         });
  add_migration_options(*evacuate, *given);
}

void start(const Lab& lab, Vm vm, const std::string& host) {
  lab::start(lab, vm, host.empty() ? lab.host_of(vm) : lab.host(host));
}

void start(const Lab& lab, Host host, const std::string& other_host) {
  if (!other_host.empty()) throw std::runtime_error("--host is for starting a VM, not a host");
  lab::start(lab, host);
}

void print_crash(const lab::Crash& crash) {
  nlohmann::json report{{"at_ns", std::chrono::nanoseconds(crash.at.time_since_epoch()).count()},
                        {"vms", nlohmann::json::array()}};
  for (const Vm vm : crash.vms) report["vms"].push_back(vm.name());
  fmt::print("{}\n", report.dump());
}

void define_lifecycle(CLI::App& parent, const Shared& given) {
  add_action_on_either(parent, given, "start", "Boot a VM or host that has stopped or crashed",
                       [given](const Lab& lab, auto part) { start(lab, part, given->host); })
      ->add_option("--host", given->host, "Where a VM starts, if not where it last was");
  add_action_on_either(parent, given, "stop", "Shut a VM or host down in order",
                       [](const Lab& lab, auto part) { lab::stop(lab, part); });
  add_action_on_either(parent, given, "crash", "Cut a VM or host off, then kill it, and tell nobody",
                       [given](const Lab& lab, auto part) {
                         const lab::Crash crash = lab::crash(lab, part);
                         if (given->json) print_crash(crash);
                       })
      ->add_flag("--json", given->json, "Print when it fell silent, and which VMs died");
}

void define_faults(CLI::App& parent, const Shared& given) {
  add_action_on_either(parent, given, "pause", "Freeze and silence a VM, or freeze a host's agent",
                       [](const Lab& lab, auto part) { lab::set_paused(lab, part, true); });
  add_action_on_either(parent, given, "resume", "Undo a pause",
                       [](const Lab& lab, auto part) { lab::set_paused(lab, part, false); });
  add_action_on_host(parent, given, "kill-agent", "Kill a host's agent, which its supervisor replaces",
                     lab::kill_agent);
  add_action_on_host(parent, given, "partition", "Cut a host off from all others",
                     [](const Lab& lab, Host host) { lab::set_partitioned(lab, host, true); });
  add_action_on_host(parent, given, "heal", "Undo a partition",
                     [](const Lab& lab, Host host) { lab::set_partitioned(lab, host, false); });
  add_action_on_host(parent, given, "loss", "Drop some of the frames that enter or leave a host",
                     [given](const Lab& lab, Host host) { lab::set_loss(lab, host, given->percent); })
      ->add_option("percent", given->percent, "From 0, which ends the loss, to 100")
      ->required();
}

const Command command([](CLI::App& nearwire) {
  const auto given = std::make_shared<Arguments>();
  for (const auto define : {define_building, define_use, define_migration, define_lifecycle, define_faults}) {
    define(lab_command(nearwire), given);
  }
});

}  // namespace

CLI::App& lab_command(CLI::App& nearwire) {
  for (CLI::App* existing :
       nearwire.get_subcommands([](CLI::App* app) { return app->get_name() == "lab"; })) {
    return *existing;
  }
  return *nearwire
              .add_subcommand(
                  "lab", "Hosts and VMs on this machine, made of namespaces (NEARWIRE_LAB names the lab)")
              ->require_subcommand(1);
}

}  // namespace nearwire::cli
