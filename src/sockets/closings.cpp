#include "sockets/closings.hpp"

#include "base/netns.hpp"
#include "sockets/diag.hpp"
#include "sockets/traffic.hpp"

namespace nearwire::sockets {

Closings read_closings(int netns) {
  constexpr size_t kMostTranslated = 512;
  Closings closings;
  std::vector<Flow> all;
  for (const auto& socket : base::in_netns(netns, [] { return Diag(); }).listeners_and_time_waits()) {
    socket.state == State::kListen ? void(closings.listeners.insert(socket.flow.local.port))
                                   : all.push_back(socket.flow);
  }
  // The kernel lists them in the order of a hash, so the first are as good as any.
  Translator translator(netns);
  for (const Flow& flow : std::span(all).first(std::min(all.size(), kMostTranslated)))
    closings.flows.emplace_back(flow, translator.as_peer_knows(flow));
  closings.each_stands_for = std::max(static_cast<double>(all.size()) / kMostTranslated, 1.0);
  return closings;
}

}  // namespace nearwire::sockets
