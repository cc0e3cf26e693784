#include "control/status.hpp"

#include <fmt/format.h>

#include <iostream>

#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "control/metrics.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

Row row_of(std::string name, std::string vms, const json& totals, std::string budget, std::string notes) {
  return {std::move(name),
          std::move(vms),
          totals.at("shm_connections").dump(),
          size_text(totals.at("shm_bytes")),
          size_text(totals.at("tcp_bytes")),
          share_text(totals.at("shm_bytes"), totals.at("tcp_bytes")),
          size_text(totals.at("shm_memory_bytes")),
          std::move(budget),
          std::move(notes)};
}

std::string notes_on(const json& host) {
  std::vector<std::string> notes;
  if (host.at("drained")) notes.emplace_back("drained");
  for (const json& vm : host.at("tcp_vms")) notes.push_back(vm.get<std::string>() + " on TCP");
  for (const json& port : host.at("tcp_ports")) notes.push_back("port " + port.dump() + " on TCP");
  for (const json& vm : host.at("vms")) {
    if (vm.at("state") == "departed") notes.push_back(vm.at("name").get<std::string>() + " departed");
  }
  return fmt::format("{}", fmt::join(notes, ", "));
}

std::string status_text(const json& status) {
  std::vector<Row> rows{{"HOST", "VMS", "ON RINGS", "RING BYTES", "TCP BYTES", "SHARE", "MEMORY", "BUDGET"}};
  size_t vms = 0;
  for (const json& host : status.at("hosts")) {
    if (host.contains("error")) {
      rows.push_back({host.at("host"), "", "", "", "", "", "", "", "agent is down"});
      continue;
    }
    vms += host.at("vms").size();
    rows.push_back(row_of(host.at("host"), std::to_string(host.at("vms").size()), host.at("totals"),
                          size_text(host.at("budget_bytes")), notes_on(host)));
  }
  if (status.at("hosts").size() > 1)
    rows.push_back(row_of("all", std::to_string(vms), status.at("totals"), "", ""));
  return table_text(rows, "<>>>>>>><");
}

const Command kStatus([](CLI::App& nearwire) {
  CLI::App* command = nearwire.add_subcommand("status", "Show each host's VMs, traffic and memory");
  CLI::Option* as_json = command->add_flag("--json")->description("Print JSON");
  CLI::Option* as_metrics =
      command->add_flag("--prometheus")->description("Print Prometheus metrics")->excludes(as_json);
  command->callback([=, agents = AgentChoice(*command)] {
    const json status = control::combined_status(agents.folders());
    std::cout << (*as_json      ? status.dump(2) + '\n'
                  : *as_metrics ? control::prometheus_text(status.at("hosts").get<std::vector<json>>())
                                : status_text(status));
  });
});

}  // namespace
}  // namespace nearwire::cli
