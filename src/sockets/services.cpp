#include "sockets/services.hpp"

#include <arpa/inet.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/netns.hpp"

namespace nearwire::sockets {
namespace {

// An IPv4 address is eight hexadecimal digits, an IPv6 address has its usual form, and a port is hexadecimal.
Endpoint read_endpoint(std::istream& fields) {
  std::string address;
  uint16_t port = 0;
  fields >> address >> std::hex >> port;
  if (address.find(':') != std::string::npos) return {Address::parse(address), port};
  const uint32_t raw = htonl(std::stoul(address, nullptr, 16));
  return {Address::from(AF_INET, &raw), port};
}

// The first line of figures in ip_vs_stats begins with the number of connections that there have ever been.
bool has_used_ipvs(int netns) {
  if (!std::filesystem::exists("/proc/thread-self/net/ip_vs_conn")) return false;
  constexpr int kHeadings = 2;
  const base::NetnsVisit visit(netns);
  std::ifstream statistics("/proc/thread-self/net/ip_vs_stats");
  std::string heading;
  for (int line = 0; line < kHeadings; ++line) std::getline(statistics, heading);
  uint64_t connections = 0;
  return statistics >> std::hex >> connections && connections != 0;
}

}  // namespace

Redirections parse_ipvs_connections(std::istream& table) {
  Redirections found;
  for (std::string line; std::getline(table, line);) {
    std::istringstream fields(line);
    if (std::string protocol; !(fields >> protocol) || protocol != "TCP") continue;
    const Endpoint client = read_endpoint(fields);
    const Endpoint service = read_endpoint(fields);
    const Endpoint backend = read_endpoint(fields);
    // An entry with no client port is a template, which keeps a client with one backend.
    if (client.port != 0 && service.address != backend.address)
      found.emplace(Flow{client, service}, Flow{client, backend});
  }
  return found;
}

// IPVS keeps a table of its own. Even where it tells the firewall, it does not mark the entry as translated.
Redirections Services::redirections() {
  Redirections found = conntrack_.redirections();
  if (!has_used_ipvs(netns_)) return found;
  const base::NetnsVisit visit(netns_);
  std::ifstream table("/proc/thread-self/net/ip_vs_conn");
  found.merge(parse_ipvs_connections(table));
  return found;
}

// A flow that the firewall does not find may be in another of its zones.
std::optional<Redirections> Services::look_up(std::span<const Flow> flows) {
  if (has_used_ipvs(netns_)) return std::nullopt;
  Redirections found;
  if (conntrack_.is_empty()) return found;
  for (const Flow& flow : flows) {
    const std::optional<Conntrack::Entry> entry = conntrack_.find(flow);
    if (!entry && !flow.remote.address.is_loopback()) return std::nullopt;
    if (entry && entry->beyond.remote.address != flow.remote.address) found.emplace(flow, entry->beyond);
  }
  return found;
}

}  // namespace nearwire::sockets
