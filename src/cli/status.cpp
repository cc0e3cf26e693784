#include "control/status.hpp"

#include <fmt/format.h>

#include <iostream>

#include "agent/reports/causes.hpp"
#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "cli/traffic_tables.hpp"
#include "control/metrics.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

Row row_of(std::string name, std::string vms, const json& totals, std::string budget, std::string notes) {
  const auto size_of = [&](const char* key) { return size_text(totals.value(key, 0.0)); };
  return {std::move(name),
          std::move(vms),
          totals.at("shm_connections").dump(),
          size_of("shm_bytes"),
          size_of("local_tcp_bytes"),
          size_of("remote_tcp_bytes"),
          size_of("unseen_tcp_bytes"),
          share_text(totals.at("shm_bytes"), static_cast<double>(control::all_tcp_bytes(totals))),
          size_of("shm_memory_bytes"),
          fmt::format("{:.1f} s", totals.value("spin_nanoseconds", 0.0) / 1e9),
          std::move(budget),
          std::move(notes)};
}

// Adds a note for each run of consecutive numbers in `ports`, which must be sorted.
void note_ports(const std::vector<int>& ports, std::vector<std::string>& notes) {
  for (size_t first = 0, last = 0; first < ports.size(); first = ++last) {
    while (last + 1 < ports.size() && ports[last + 1] == ports[last] + 1) ++last;
    notes.push_back(first == last ? fmt::format("port {} on TCP", ports[first])
                                  : fmt::format("ports {}-{} on TCP", ports[first], ports[last]));
  }
}

std::string notes_on(const json& host) {
  std::vector<std::string> notes;
  if (host.at("drained")) notes.emplace_back("drained");
  for (const std::string vm : host.at("tcp_vms"))
    notes.push_back(vm + " on TCP" + (control::has_vm(host, vm) ? "" : " (no such VM now)"));
  note_ports(host.at("tcp_ports"), notes);
  for (const json& vm : host.at("vms")) {
    if (vm.at("state") == "departed") notes.push_back(vm.at("name").get<std::string>() + " departed");
  }
  return fmt::format("{}", fmt::join(notes, ", "));
}

// A table of the reasons for which local bytes used TCP, with the most bytes first.
std::string reasons_text(const json& reasons) {
  std::multimap<double, Row, std::greater<>> ranked;
  for (const agent::CauseText& cause : agent::kCauses) {
    const std::string code(cause.code);
    if (const double bytes = reasons.value(code, 0.0); bytes > 0)
      ranked.emplace(bytes, Row{size_text(bytes), code, std::string(cause.words)});
  }
  std::vector<Row> rows{{"LOCAL TCP", "REASON"}};
  for (auto& [bytes, row] : ranked) rows.push_back(std::move(row));
  return ranked.empty() ? "" : '\n' + table_text(rows, "><<");
}

// An agent counts what each VM writes, so both ends' saving goes to the writer.
json savings_in(const json& status) {
  traffic::SavingsByService savings;
  for (const json& host : status.at("hosts")) {
    for (const json& vm : host.value("vms", json::array())) {
      const traffic::Sent written{vm.value("shm_bytes_per_second", 0.0),
                                  vm.value("shm_messages_per_second", 0.0)};
      savings.add(vm.at("name"), written.messages, traffic::Forecast().on_rings(written * 2));
    }
  }
  return savings.json();
}

std::string savings_text(const json& status) {
  if (status.at("services").empty()) return "";
  return fmt::format("\nRings now save {} cores. `nearwire traffic` has the pairs.\n\n{}",
                     status.at("cores_saved").get<traffic::Saving>().text(),
                     table_of_savings(status.at("services")).text());
}

std::string status_text(const json& status) {
  std::vector<Row> rows{{"HOST", "VMS", "ON RINGS", "RING BYTES", "LOCAL TCP", "REMOTE", "UNSEEN", "SHARE",
                         "MEMORY", "SPUN", "BUDGET"}};
  size_t vms = 0;
  for (const json& host : status.at("hosts")) {
    if (host.contains("error")) {
      rows.push_back({host.at("host"), "", "", "", "", "", "", "", "", "", "", "agent is down"});
      continue;
    }
    vms += host.at("vms").size();
    rows.push_back(row_of(host.at("host"), std::to_string(host.at("vms").size()), host.at("totals"),
                          size_text(host.at("budget_bytes")), notes_on(host)));
  }
  if (status.at("hosts").size() > 1)
    rows.push_back(row_of("all", std::to_string(vms), status.at("totals"), "", ""));
  return table_text(rows, "<>>>>>>>>>><") + reasons_text(status.at("tcp_reasons")) + savings_text(status);
}

const Command kStatus([](CLI::App& nearwire) {
  CLI::App* command = nearwire.add_subcommand("status", "Show each host's VMs, traffic and memory");
  CLI::Option* as_json = command->add_flag("--json")->description("Print JSON");
  CLI::Option* as_metrics =
      command->add_flag("--prometheus")->description("Print Prometheus metrics")->excludes(as_json);
  command->callback([=, agents = AgentChoice(*command)] {
    json status = control::combined_status(agents.folders(), control::Freshness::kNow);
    status.update(savings_in(status));
    std::cout << (*as_json      ? status.dump(2) + '\n'
                  : *as_metrics ? control::prometheus_text(status.at("hosts").get<std::vector<json>>())
                                : status_text(status));
  });
});

}  // namespace
}  // namespace nearwire::cli
