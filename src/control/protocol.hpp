// The agent's public interface: one JSON object a line, each way, over the Unix stream socket kSocketName in
// its state folder. A request is {"version": kVersion, "command": NAME, ...}, and its answer is
// {"result": ...} or {"error": TEXT}. An error with "busy": true asks for another try on a new connection.
// Every command can be repeated with no further effect.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace nearwire::control {

// Raise when a request or answer changes its meaning. New fields need no new version.
inline constexpr int kVersion = 1;

inline constexpr char kSocketName[] = "control.sock";

// The command `connections` lists at most this many for one VM.
inline constexpr size_t kMostListedConnections = 32768;

inline constexpr size_t kLongestRequest = 65536;

// How many VMs, and how many ports, the command `tcp` can keep on TCP.
inline constexpr size_t kMostSwitches = 4096;

struct VmSpec {
  std::string name;
  std::string netns;                   // path of its network namespace
  std::vector<std::string> addresses;  // IPv4 or IPv6, with no prefix length
  std::string tenant;                  // only VMs of one tenant are paired
  uint64_t incarnation = 0;  // kept through migrations, higher after a restart; 0: the agent chooses
  int pid = 0;               // a process whose end means that the VM has crashed, or 0

  bool operator==(const VmSpec&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(VmSpec, name, netns, addresses, tenant, incarnation, pid)

}  // namespace nearwire::control
