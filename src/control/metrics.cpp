#include "control/metrics.hpp"

#include <array>
#include <span>

#include "control/families.hpp"

namespace nearwire::control {
namespace {

using nlohmann::json;

struct Metric {
  const char* key;   // in the status
  const char* name;  // a counter's ends in _total
  const char* help;
  double scale = 1;  // from the status's unit to the metric's
};

constexpr std::array kTotals{
    Metric{"shm_bytes", "shm_bytes_total", "Bytes written to rings."},
    Metric{"tcp_bytes", "tcp_bytes_total", "Bytes written to TCP by programs under Nearwire."},
    Metric{"remote_tcp_bytes", "remote_tcp_bytes_total",
           "Bytes sent over TCP to peers that are not on this host."},
    Metric{"unseen_tcp_bytes", "unseen_tcp_bytes_total",
           "Estimate of the bytes sent over TCP connections that closed before the agent looked."},
    Metric{"spin_nanoseconds", "spin_seconds_total",
           "CPU time that programs have spun for while they waited.", 1e-9},
    Metric{"paired_connections", "pairings_total", "Times that a connection was given a slot."},
    Metric{"shm_connections", "shm_connections", "Connections on rings."},
    Metric{"shm_memory_bytes", "shm_memory_bytes", "Memory of the channels, by the kernel's count."},
};

constexpr std::array kOfHost{
    Metric{"budget_bytes", "budget_bytes", "The most memory that channels may have."},
    Metric{"granted_bytes", "granted_bytes", "The part of the budget that channels may touch now."},
    Metric{"channels", "channels", "Channels."},
    Metric{"offers", "offers", "Connections that wait for their other end to offer."},
    Metric{"processes", "processes", "Processes under Nearwire."},
    Metric{"drained", "drained", "1 if the host is drained to TCP."},
    Metric{"restarts", "worker_restarts_total", "Times that the supervisor has replaced the worker."},
};

// The counters among these start again with each worker.
constexpr std::array kOfFleet{
    Metric{"known_hosts", "fleet_known_hosts", "Hosts in the fleet, this one included."},
    Metric{"reachable_hosts", "fleet_reachable_hosts", "Hosts that answer, this one included."},
    Metric{"mute_hosts", "fleet_mute_hosts", "Hosts whose kernel answers and whose agent does not."},
    Metric{"addresses", "fleet_addresses", "Addresses of VMs of which this host has records."},
    Metric{"datagrams_sent", "fleet_datagrams_sent_total", "Datagrams sent to other agents."},
    Metric{"datagrams_received", "fleet_datagrams_received_total", "Datagrams received from other agents."},
    Metric{"datagrams_rejected", "fleet_datagrams_rejected_total",
           "Datagrams with a wrong key, kind or addressee."},
    Metric{"datagrams_repeated", "fleet_datagrams_repeated_total",
           "Datagrams that were replayed or overtaken."},
    Metric{"datagrams_forwarded", "fleet_datagrams_forwarded_total",
           "Datagrams passed on between two other agents."},
    Metric{"echoes_sent", "fleet_echoes_sent_total", "ICMP probes of other hosts."},
    Metric{"alarms_raised", "fleet_alarms_raised_total", "Alarms about a silent host."},
    Metric{"host_verdicts", "fleet_host_verdicts_total", "Times that a host was taken for crashed."},
    Metric{"longest_silence_ms", "fleet_longest_silence_seconds",
           "The longest time for which a healthy host went unheard.", 1e-3},
    Metric{"long_silences", "fleet_long_silences_total", "Times that a healthy host went unheard for 1.4 s."},
    Metric{"sockets_reset", "fleet_sockets_reset_total", "Sockets reset for a crashed peer."},
    Metric{"sockets_challenged", "fleet_sockets_challenged_total",
           "Sockets whose peer was asked for a sign of life."},
};

class StatusFamilies : public Families {
 public:
  // An agent of another version may lack a figure.
  void add_each(std::span<const Metric> metrics, const std::string& prefix, const std::string& labels,
                const json& figures) {
    for (const Metric& metric : metrics) {
      if (!figures.contains(metric.key)) continue;
      const json& value = figures.at(metric.key);
      add(prefix + metric.name, metric.help, labels,
          metric.scale == 1 ? value : json(value.get<double>() * metric.scale));
    }
  }

  void add_reasons(const std::string& prefix, const std::string& labels, const json& reasons) {
    for (const auto& [code, bytes] : reasons.items()) {
      add(prefix + "local_tcp_bytes_total", "Bytes sent over TCP to peers on this host, by the reason.",
          labels + ',' + label("reason", code), bytes);
    }
  }

  void add_change(const std::string& name, const char* help, const std::string& labels, const json& figure) {
    if (figure.is_null()) return;
    add(name + "_change_ratio", help, labels, figure.at("change"));
    add(name + "_uncertainty_ratio", "Half the width of that change's 95% interval.", labels,
        figure.at("uncertainty"));
  }

  void add_trial(const std::string& labels, const json& trial) {
    add("trial_timestamp_seconds", "When the last trial ended.", labels, trial.at("ended_at"));
    add_change("trial_cpu", "The change in the host's CPU time, by the last trial.", labels,
               trial.at("host").at("cpu"));
    for (const json& service : trial.at("services")) {
      const std::string own = labels + ',' + label("service", service.at("name"));
      add_change("trial_service_cpu", "The change in CPU time, by the last trial.", own, service.at("cpu"));
      add_change("trial_service_reply_p99", "The change in the p99 of replies, by the last trial.", own,
                 service.at("reply_p99"));
    }
  }
};

}  // namespace

std::string prometheus_text(const std::vector<json>& hosts) {
  StatusFamilies families;
  for (const json& host : hosts) {
    const std::string of_host = label("host", host.at("host"));
    families.add("up", "1 if the agent answered.", of_host, !host.contains("error"));
    if (host.contains("error")) continue;
    families.add("vms", "Registered VMs.", of_host, host.at("vms").size());
    families.add_each(kOfHost, "", of_host, host);
    families.add_each(kOfFleet, "", of_host, host.at("fleet"));
    families.add_each(kTotals, "", of_host, host.at("totals"));
    families.add_reasons("", of_host, host.value("tcp_reasons", json::object()));
    if (host.contains("trial")) families.add_trial(of_host, host.at("trial"));
    for (const json& vm : host.at("vms")) {
      const std::string name = vm.at("name");
      const std::string of_vm = of_host + ',' + label("vm", name);
      families.add_each(kTotals, "vm_", of_vm, host.at("vm_totals").at(name));
      if (host.contains("vm_tcp_reasons"))
        families.add_reasons("vm_", of_vm, host.at("vm_tcp_reasons").at(name));
    }
  }
  return families.text();
}

}  // namespace nearwire::control
