// A lab's shape, and the names and addresses that follow from it.
#pragma once

#include <array>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace nearwire::lab {

inline constexpr int kMostHosts = 256;       // on a machine, and fewer in a larger fleet: see Plan::check
inline constexpr int kMostVmsOnHost = 1000;  // a bridge has 1,023 ports
inline constexpr int kMostVms = 64000;       // what 10.1.0.0/16 holds at 250 to a /24

using Mac = std::array<uint8_t, 6>;

struct Vm {
  int number;

  [[nodiscard]] std::string name() const;
  [[nodiscard]] std::string ipv4() const;  // in 10.1.0.0/16
  [[nodiscard]] std::string ipv6() const;  // in fd00:6e77::/64
  [[nodiscard]] Mac mac() const;
  bool operator==(const Vm&) const = default;
};

struct Host {
  int number;

  [[nodiscard]] std::string name() const;
  [[nodiscard]] std::string ipv4() const;  // the agent's, in 10.2.0.0/16
  [[nodiscard]] Mac mac() const;
  bool operator==(const Host&) const = default;
};

struct Plan {
  // Raise on any change to what a lab keeps in its folder.
  static constexpr int kVersion = 1;

  int version = kVersion;
  int hosts = 2;
  int vms = 2;  // on each host, at the start
  int mtu = 1500;
  std::string budget;                 // of each agent, such as "64MiB"; empty for the agent's default
  std::vector<std::string> settings;  // KEY=VALUE, for each agent
  bool agents = true;                 // false: the network and the hypervisor alone
  // The agents' wall clocks can be shifted, and their state folders are on a small disk that can be filled.
  bool rigged = false;

  // To join labs of one shape on several machines: the IPv4 addresses of them all, and this one's position.
  std::vector<std::string> machines;
  int machine = 0;
  int vxlan_port = 4789;
  std::string key_file;  // the fleet's shared key; a lab by itself makes its own

  [[nodiscard]] int first_host() const { return machine * hosts; }
  [[nodiscard]] int first_vm() const { return first_host() * vms; }
  [[nodiscard]] int fleet_hosts() const {
    return machines.empty() ? hosts : hosts * static_cast<int>(machines.size());
  }

  // Whether each VM gets a permanent neighbour entry for every other. Linux allows a whole machine 1,024
  // learnt entries by default, which 40 busy VMs use up; but permanent ones grow with the square of the lab.
  [[nodiscard]] bool fixes_neighbours() const {
    return int64_t{hosts} * vms * fleet_hosts() * vms <= 250'000;
  }

  // Throws if no lab can have this shape.
  void check() const;
};
// A field that an earlier build did not write has its default, so a benchmark can use that build's labs.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Plan, version, hosts, vms, mtu, budget, settings, agents,
                                                rigged, machines, machine, vxlan_port, key_file)

}  // namespace nearwire::lab
