#include <sched.h>

#include <iostream>

#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "cli/forked_children.hpp"
#include "cli/table.hpp"
#include "control/status.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;
using Folders = std::vector<std::filesystem::path>;

// A dense host's list takes a core for a second, and a process at home cannot get out of the way. The kernel
// refuses an empty set.
void keep_off_homes(const json& status) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return;
  for (const json& host : status.at("hosts")) {
    for (const size_t core : host.value("home_cores", std::vector<size_t>())) CPU_CLR(core, &cores);
  }
  sched_setaffinity(0, sizeof cores, &cores);
}

Row row_of(const json& connection) {
  const json& pid = connection.at("pid");
  Row row{connection.at("vm"), pid == 0 ? "-" : pid.dump(), connection.at("local"), connection.at("remote"),
          connection.at("path")};
  for (const char* count : {"shm_sent", "shm_received", "tcp_sent", "tcp_received"})
    row.push_back(size_text(connection.at(count)));
  row.push_back(connection.at("reason"));
  return row;
}

std::string connections_text(const Folders& folders, const json& status,
                             const std::vector<std::string>& vms) {
  std::vector<Row> rows{{"VM", "PID", "LOCAL", "REMOTE", "PATH", "RING SENT", "RING RECEIVED", "TCP SENT",
                         "TCP RECEIVED", "REASON"}};
  json unexplained = json::array();
  std::vector<size_t> their_rows;
  control::visit_connections(folders, status, vms, [&](json& connection) {
    rows.push_back(row_of(connection));
    if (!may_be_of_forked_child(connection)) return;
    their_rows.push_back(rows.size() - 1);
    unexplained.push_back(std::move(connection));
  });
  explain_forked_children(unexplained);
  for (size_t index = 0; index < their_rows.size(); ++index)
    rows[their_rows[index]] = row_of(unexplained[index]);
  return table_text(rows, "<><<<>>>><");
}

std::string connections_json(const Folders& folders, const json& status,
                             const std::vector<std::string>& vms) {
  json connections = control::combined_connections(folders, status, vms);
  explain_forked_children(connections);
  return json_text(connections);
}

const Command kSs([](CLI::App& nearwire) {
  CLI::App* command = nearwire.add_subcommand("ss", "List connections, their paths, and why any is on TCP");
  const auto vms = std::make_shared<std::vector<std::string>>();
  command->add_option("vm", *vms, "Only these VMs");
  const CLI::Option* as_json = command->add_flag("--json")->description("Print JSON");
  command->callback([=, agents = AgentChoice(*command)] {
    const auto folders = agents.folders();
    const json status = control::combined_status(folders);
    keep_off_homes(status);
    std::cout << (*as_json ? connections_json : connections_text)(folders, status, *vms);
  });
});

}  // namespace
}  // namespace nearwire::cli
