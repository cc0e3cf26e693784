#include "control/metrics.hpp"

#include <fmt/format.h>

#include <array>
#include <map>

namespace nearwire::control {
namespace {

using nlohmann::json;

struct Metric {
  const char* key;   // in the status
  const char* name;  // a counter's ends in _total
  const char* help;
};

constexpr std::array kTotals{
    Metric{"shm_bytes", "shm_bytes_total", "Bytes written to rings."},
    Metric{"tcp_bytes", "tcp_bytes_total", "Bytes written to TCP by programs under Nearwire."},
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

// An agent of another version may have more.
const char* help_of_fleet_figure(const std::string& key) {
  static const std::map<std::string, const char*> helps{
      {"known_hosts", "Hosts in the fleet, this one included."},
      {"reachable_hosts", "Hosts that answer, this one included."},
      {"mute_hosts", "Hosts whose kernel answers and whose agent does not."},
      {"addresses", "Addresses of VMs on record, over the whole fleet."},
      {"datagrams_sent", "Datagrams sent to other agents since the worker started."},
      {"datagrams_received", "Datagrams received from other agents since the worker started."},
      {"datagrams_rejected", "Datagrams with a wrong key, version or addressee since the worker started."},
      {"datagrams_repeated", "Datagrams that were replayed or overtaken since the worker started."},
      {"echoes_sent", "ICMP probes of other hosts since the worker started."},
      {"alarms_raised", "Alarms about a silent host since the worker started."},
      {"host_verdicts", "Times that a host was taken for crashed since the worker started."},
      {"sockets_reset", "Sockets reset for a crashed peer since the worker started."},
      {"sockets_challenged", "Sockets whose peer was asked for a sign of life since the worker started."}};
  const auto found = helps.find(key);
  return found != helps.end() ? found->second : "A figure of crash detection.";
}

std::string label(const char* name, const std::string& value) {
  std::string text = fmt::format("{}=\"", name);
  for (const char letter : value) {
    if (letter == '\\' || letter == '"' || letter == '\n') text += '\\';
    text += letter == '\n' ? 'n' : letter;
  }
  return text + '"';
}

// The samples of one metric must come together.
class Families {
 public:
  void add(const std::string& name, const char* help, const std::string& labels, const json& value) {
    std::string& text = texts_[name];
    if (text.empty()) {
      text = fmt::format("# HELP nearwire_{0} {1}\n# TYPE nearwire_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
    }
    const json number = value.is_boolean() ? json(value.get<bool>() ? 1 : 0) : value;
    text += fmt::format("nearwire_{}{{{}}} {}\n", name, labels, number.dump());
  }

  [[nodiscard]] std::string text() const {
    std::string all;
    for (const auto& [name, text] : texts_) all += text;
    return all;
  }

 private:
  std::map<std::string, std::string> texts_;
};

}  // namespace

std::string prometheus_text(const std::vector<json>& hosts) {
  Families families;
  for (const json& host : hosts) {
    const std::string of_host = label("host", host.at("host"));
    families.add("up", "1 if the agent answered.", of_host, !host.contains("error"));
    if (host.contains("error")) continue;
    families.add("vms", "Registered VMs.", of_host, host.at("vms").size());
    for (const Metric& metric : kOfHost) families.add(metric.name, metric.help, of_host, host.at(metric.key));
    for (const auto& [key, value] : host.at("fleet").items()) {
      families.add("fleet_" + key, help_of_fleet_figure(key), of_host, value);
    }
    for (const Metric& metric : kTotals) {
      families.add(metric.name, metric.help, of_host, host.at("totals").at(metric.key));
      for (const json& vm : host.at("vms")) {
        const std::string name = vm.at("name");
        families.add(std::string("vm_") + metric.name, metric.help, of_host + ',' + label("vm", name),
                     host.at("vm_totals").at(name).at(metric.key));
      }
    }
  }
  return families.text();
}

}  // namespace nearwire::control
