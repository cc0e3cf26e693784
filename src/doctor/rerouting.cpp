#include "doctor/rerouting.hpp"

#include <fmt/ranges.h>

#include "agent/reports/causes.hpp"
#include "base/error.hpp"
#include "control/places.hpp"
#include "control/status.hpp"
#include "sockets/socket_maps.hpp"

namespace nearwire::doctor {

std::string check_rerouting(const std::vector<std::filesystem::path>& state_folders) {
  const std::vector<std::string> names = sockets::socket_map_names();
  const std::string maps = names.empty() ? "the machine has no BPF socket map"
                                         : fmt::format("BPF socket maps: {}", fmt::join(names, ", "));
  auto running = state_folders;
  std::erase_if(running, [](const auto& folder) { return !control::has_running_agent(folder); });
  size_t kept = 0;
  for (const auto& connection : control::combined_connections(running, control::combined_status(running))) {
    if (connection.at("reason_code") == text_of(agent::Cause::kRerouted).code) ++kept;
  }
  if (kept > 0) base::fail("a socket map or packet rewriter keeps {} sockets on TCP; {}", kept, maps);
  return fmt::format("no connection is rerouted; {}", maps);
}

}  // namespace nearwire::doctor
