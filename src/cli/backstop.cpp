#include "backstop/backstop.hpp"

#include <iostream>

#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "control/client.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

void attach() {
  const char* wish = std::getenv("NEARWIRE_BACKSTOP");
  if (wish != nullptr && wish == std::string_view("0")) {
    std::cerr << "nearwire: the backstop is not attached, because NEARWIRE_BACKSTOP is 0\n";
    return;
  }
  backstop::attach();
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
      ->callback(attach);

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

}  // namespace
}  // namespace nearwire::cli
