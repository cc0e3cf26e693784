#include "traffic/metrics.hpp"

#include <map>

#include "control/families.hpp"

namespace nearwire::traffic {
namespace {

using control::label;

constexpr char kOther[] = "(other)";
constexpr char kOutside[] = "(outside)";

std::string labels_of(const std::string& role, const std::string& service) {
  const size_t slash = service.find('/');
  return label(role + "_namespace", slash == std::string::npos ? "" : service.substr(0, slash)) + ',' +
         label(role + "_workload", service.substr(slash + 1));
}

void add_pairs(control::Families& families, const Summary& summary, size_t most) {
  std::set<std::string_view> services{kUnknownPeer};
  for (const Summary::Service& service : summary.services) services.insert(service.name);
  std::map<std::string, Flow> sums;  // by labels
  for (size_t rank = 0; const auto& [client, server, flow] : summary.pairs) {
    const bool is_own = rank++ < most;
    const auto name = [&](const std::string& own) {
      return !is_own ? kOther : services.contains(own) ? own : kOutside;
    };
    Flow& sum = sums[labels_of("client", name(client)) + ',' + labels_of("server", name(server)) + ',' +
                     label("port", is_own ? std::to_string(flow.port) : "") + ',' +
                     label("path", flow.reason.empty() ? "shm" : "tcp") + ',' + label("reason", flow.reason)];
    sum.per_second += flow.per_second;
    sum.connections_per_second += flow.connections_per_second;
  }
  for (const auto& [labels, sum] : sums) {
    families.add("pair_messages_per_second", "Messages between two services, both ways.", labels,
                 sum.per_second.messages);
    families.add("pair_bytes_per_second", "Bytes between two services, both ways.", labels,
                 sum.per_second.bytes);
    if (sum.connections_per_second > 0) {
      families.add("pair_connections_per_second", "Connections that two services close.", labels,
                   sum.connections_per_second);
    }
  }
}

void add_services(control::Families& families, const Summary& summary, size_t most) {
  std::map<std::string, std::pair<double, double>> sums;  // by labels
  for (size_t rank = 0; const Summary::Service& service : summary.services) {
    auto& [cores, kernel_cores] = sums[labels_of("service", rank++ < most ? service.name : kOther)];
    cores += service.cores;
    kernel_cores += service.kernel_cores;
  }
  for (const auto& [labels, sum] : sums) {
    families.add("service_cores", "The cores that a service's processes use.", labels, sum.first);
    families.add("service_kernel_cores", "The part of those cores that they use in the kernel.", labels,
                 sum.second);
  }
}

}  // namespace

std::string prometheus_text(const View& view, const Summary& summary, size_t most) {
  control::Families families;
  families.add("traffic_hosts", "Hosts that gave a sample of their traffic.", "", view.hosts.size());
  families.add("traffic_silent_hosts", "Hosts that were asked for one and gave none.", "",
               view.silent_hosts.size());
  add_pairs(families, summary, most);
  add_services(families, summary, most);
  return families.text();
}

}  // namespace nearwire::traffic
