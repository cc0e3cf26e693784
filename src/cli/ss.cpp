#include <iostream>

#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "control/status.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

std::string connections_text(const json& connections) {
  std::vector<Row> rows{{"VM", "PID", "LOCAL", "REMOTE", "PATH", "RING SENT", "RING RECEIVED", "TCP SENT",
                         "TCP RECEIVED", "REASON"}};
  for (const json& each : connections) {
    rows.push_back({each.at("vm"), each.at("pid") == 0 ? "-" : each.at("pid").dump(), each.at("local"),
                    each.at("remote"), each.at("path"), size_text(each.at("shm_sent")),
                    size_text(each.at("shm_received")), size_text(each.at("tcp_sent")),
                    size_text(each.at("tcp_received")), each.at("reason")});
  }
  return table_text(rows, "<><<<>>>><");
}

const Command kSs([](CLI::App& nearwire) {
  CLI::App* command = nearwire.add_subcommand("ss", "List connections, their paths, and why any is on TCP");
  const auto vms = std::make_shared<std::vector<std::string>>();
  command->add_option("vm", *vms, "Only these VMs");
  const CLI::Option* as_json = command->add_flag("--json")->description("Print JSON");
  command->callback([=, agents = AgentChoice(*command)] {
    const auto folders = agents.folders();
    const json connections = control::combined_connections(folders, control::combined_status(folders), *vms);
    std::cout << (*as_json ? connections.dump(2) + '\n' : connections_text(connections));
  });
});

}  // namespace
}  // namespace nearwire::cli
