#include "control/status.hpp"

#include <fmt/chrono.h>

#include <iostream>
#include <thread>

#include "agent/reports/causes.hpp"
#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "cli/trial.hpp"
#include "control/metrics.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

// SHARE is of what is sent in this time.
constexpr std::chrono::milliseconds kWatch{500};

struct Bytes {
  double on_rings = 0;
  double on_tcp = 0;
};

Bytes bytes_in(const json& totals) {
  return {totals.at("shm_bytes"), static_cast<double>(control::all_tcp_bytes(totals))};
}

// A host's totals fall if it loses them.
Bytes sent_between(const json& host_before, const json& host_after) {
  if (host_before.contains("error")) return {};
  const Bytes before = bytes_in(host_before.at("totals"));
  const Bytes after = bytes_in(host_after.at("totals"));
  return {std::max(after.on_rings - before.on_rings, 0.0), std::max(after.on_tcp - before.on_tcp, 0.0)};
}

Row row_of(std::string name, std::string vms, const json& totals, const Bytes& recent, std::string budget,
           std::string notes) {
  const Bytes overall = bytes_in(totals);
  const auto size_of = [&](const char* key) { return size_text(totals.value(key, 0.0)); };
  return {std::move(name),
          std::move(vms),
          totals.at("shm_connections").dump(),
          size_of("shm_bytes"),
          size_of("local_tcp_bytes"),
          size_of("remote_tcp_bytes"),
          size_of("unseen_tcp_bytes"),
          share_text(recent.on_rings, recent.on_tcp),
          share_text(overall.on_rings, overall.on_tcp),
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
  if (host.value("on_tcp_for_trial", false)) notes.emplace_back("on TCP for a trial");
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

std::string trials_text(const json& status) {
  std::string text;
  for (const json& host : status.at("hosts")) {
    if (!host.contains("trial")) continue;
    text +=
        fmt::format("\nTrial of {} at {:%F %R} UTC: {}\n", host.at("host").get<std::string>(),
                    fmt::gmtime(host["trial"].at("ended_at").get<time_t>()), trial_summary(host["trial"]));
  }
  return text;
}

std::string status_text(const json& earlier, const json& status) {
  std::vector<Row> rows{{"HOST", "VMS", "ON RINGS", "RING BYTES", "LOCAL TCP", "REMOTE", "UNSEEN", "SHARE",
                         "OVERALL", "MEMORY", "SPUN", "BUDGET"}};
  size_t vms = 0;
  Bytes all;
  for (size_t index = 0; index < status.at("hosts").size(); ++index) {
    const json& host = status.at("hosts").at(index);
    if (host.contains("error")) {
      rows.push_back({host.at("host"), "", "", "", "", "", "", "", "", "", "", "", "agent is down"});
      continue;
    }
    const Bytes recent = sent_between(earlier.at("hosts").at(index), host);
    all = {all.on_rings + recent.on_rings, all.on_tcp + recent.on_tcp};
    vms += host.at("vms").size();
    rows.push_back(row_of(host.at("host"), std::to_string(host.at("vms").size()), host.at("totals"), recent,
                          size_text(host.at("budget_bytes")), notes_on(host)));
  }
  if (status.at("hosts").size() > 1)
    rows.push_back(row_of("all", std::to_string(vms), status.at("totals"), all, "", ""));
  return table_text(rows, "<>>>>>>>>>>><") + reasons_text(status.at("tcp_reasons")) + trials_text(status);
}

const Command kStatus([](CLI::App& nearwire) {
  CLI::App* command = nearwire.add_subcommand("status", "Show each host's VMs, traffic and memory");
  CLI::Option* as_json = command->add_flag("--json")->description("Print JSON");
  CLI::Option* as_metrics =
      command->add_flag("--prometheus")->description("Print Prometheus metrics")->excludes(as_json);
  command->callback([=, agents = AgentChoice(*command)] {
    const auto folders = agents.folders();
    const json status = control::combined_status(folders, control::Freshness::kNow);
    if (*as_json) {
      std::cout << json_text(status);
    } else if (*as_metrics) {
      std::cout << control::prometheus_text(status.at("hosts").get<std::vector<json>>());
    } else {
      std::this_thread::sleep_for(kWatch);
      std::cout << status_text(status, control::combined_status(folders, control::Freshness::kNow));
    }
  });
});

}  // namespace
}  // namespace nearwire::cli
