// The commands for the BPF programs that outlive the agent.
#include <iostream>

#include "agent/daemon/settings.hpp"
#include "backstop/backstop.hpp"
#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "control/client.hpp"
#include "sockets/tickets.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

bool is_wanted(const char* variable, const char* otherwise) {
  const char* wish = std::getenv(variable);
  if (wish == nullptr || wish != std::string_view("0")) return true;
  std::cerr << "nearwire: " << otherwise << ", because " << variable << " is 0\n";
  return false;
}

// An agent that has stopped cannot be asked. Any rings that SIGTERM has left end by themselves.
void require_drained(const std::filesystem::path& folder) {
  if (!control::has_running_agent(folder)) return;
  const json status = control::Client::if_running(folder).status();
  if (status.at("drained") == false && !status.at("vms").empty()) {
    base::fail("{} may have connections on rings: run nearwire agent drain first",
               status.at("host").get<std::string>());
  }
}

void detach_tickets(const std::string& cgroup, const AgentChoice& agents) {
  if (!sockets::has_ticket_programs(cgroup)) return;
  require_drained(control::kMachineStateFolder);
  std::ranges::for_each(agents.folders(), require_drained);
  sockets::detach_tickets(cgroup);
}

void show(bool as_json) {
  const json status = backstop::status();
  std::vector<Row> rows;
  for (const auto& [name, value] : status.items()) rows.push_back({name, value.dump()});
  std::cout << (as_json ? status.dump(2) + '\n' : table_text(rows, "<<"));
}

const Command kBackstop([](CLI::App& nearwire) {
  CLI::App* command = nearwire.add_subcommand(
      "backstop", "Manage the kernel hook that catches calls which go round Nearwire");
  command->require_subcommand(1);
  command->add_subcommand("attach", "Attach the hook for the whole machine, or bring it up to date")
      ->callback([] {
        if (is_wanted("NEARWIRE_BACKSTOP", "the backstop is not attached")) backstop::attach();
      });

  CLI::App* detach = command->add_subcommand("detach", "Take the hook away, once the agent has drained");
  detach->callback([agents = AgentChoice(*detach)] {
    if (backstop::is_attached()) {
      require_drained(control::kMachineStateFolder);
      std::ranges::for_each(agents.folders(), require_drained);
    }
    backstop::detach();
  });

  CLI::App* status = command->add_subcommand("status", "Show whether it is attached, and what it has caught");
  status->callback(
      [as_json = status->add_flag("--json")->description("Print JSON")] { show(as_json->count() != 0); });
});

const Command kTickets([](CLI::App& nearwire) {
  CLI::App* command =
      nearwire.add_subcommand("tickets", "Manage the kernel programs that prove each connection's two ends");
  command->require_subcommand(1);
  const auto add_cgroup = [](CLI::App& verb, const std::string& description) {
    return verb.add_option("--cgroup", description)->type_name("FOLDER")->default_val(sockets::kRootCgroup);
  };
  CLI::App* attach = command->add_subcommand("attach", "Attach them, or replace those of another release");
  attach->callback([cgroup = add_cgroup(*attach, "A cgroup2 folder")] {
    if (is_wanted("NEARWIRE_TICKETS", "the programs for tickets are not attached"))
      sockets::attach_tickets(cgroup->as<std::string>());
  });

  CLI::App* detach = command->add_subcommand("detach", "Take them away, once the agent has drained");
  CLI::Option* cgroup = add_cgroup(*detach, "Only this folder, and not also that of the setting `cgroup`");
  detach->callback([cgroup, agents = AgentChoice(*detach)] {
    detach_tickets(cgroup->as<std::string>(), agents);
    if (cgroup->count() == 0) detach_tickets(agent::load_settings({}).cgroup, agents);
  });
});

}  // namespace
}  // namespace nearwire::cli
