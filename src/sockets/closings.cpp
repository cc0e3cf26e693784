#include "sockets/closings.hpp"

#include <fstream>

#include "base/netns.hpp"
#include "sockets/diag.hpp"

namespace nearwire::sockets {

bool Closings::has_accepted(const Flow& flow) const {
  const auto is_ephemeral = [&](uint16_t port) {
    return port >= ephemeral_ports.first && port <= ephemeral_ports.second;
  };
  return listeners.contains(flow.local.port) ||
         (!is_ephemeral(flow.local.port) && is_ephemeral(flow.remote.port));
}

Closings read_closings(int netns) {
  constexpr size_t kMostTranslated = 512;
  Closings closings;
  std::vector<Flow> all;
  Diag diag = base::in_netns(netns, [&closings] {
    auto& [first, last] = closings.ephemeral_ports;
    std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first >> last;
    return Diag();
  });
  for (const auto& socket : diag.listeners_and_time_waits()) {
    socket.state == State::kListen ? void(closings.listeners.insert(socket.flow.local.port))
                                   : all.push_back(socket.flow);
  }
  // The kernel lists them in the order of a hash, so the first are as good as any.
  Translator translator(netns);
  for (const Flow& flow : std::span(all).first(std::min(all.size(), kMostTranslated)))
    closings.flows.emplace_back(flow, translator.translate(flow));
  closings.each_stands_for = std::max(static_cast<double>(all.size()) / kMostTranslated, 1.0);
  return closings;
}

}  // namespace nearwire::sockets
