#include "lab/plan.hpp"

#include <arpa/inet.h>

#include <algorithm>

#include "base/error.hpp"

namespace nearwire::lab {
namespace {

constexpr uint8_t kVmNetwork = 1;
constexpr uint8_t kHostNetwork = 2;

// A locally administered address that ends in the IPv4 one.
Mac mac_of(uint8_t network, int number) {
  constexpr int kPerBlock = 250;
  return {2,
          0,
          10,
          network,
          static_cast<uint8_t>(number / kPerBlock),
          static_cast<uint8_t>(number % kPerBlock + 1)};
}

std::string ipv4_of(const Mac& mac) {
  return fmt::format("{}.{}.{}.{}", mac[2], mac[3], mac[4], mac[5]);
}

void check_range(const char* option, int value, int least, int most) {
  if (value < least || value > most)
    base::fail("{} must be from {} to {}, not {}", option, least, most, value);
}

}  // namespace

std::string Vm::name() const {
  return fmt::format("vm{}", number);
}

std::string Vm::ipv4() const {
  return ipv4_of(mac());
}

std::string Vm::ipv6() const {
  return fmt::format("fd00:6e77::{:x}", number + 1);
}

Mac Vm::mac() const {
  return mac_of(kVmNetwork, number);
}

std::string Host::name() const {
  return fmt::format("host{}", number);
}

std::string Host::ipv4() const {
  return ipv4_of(mac());
}

Mac Host::mac() const {
  return mac_of(kHostNetwork, number);
}

void Plan::check() const {
  check_range("--hosts", hosts, 1, kMostHosts);
  check_range("--vms", vms, 1, kMostVmsOnHost);
  check_range("--mtu", mtu, 1280,
              65000);  // IPv6 needs the least, and VXLAN's headers must fit beyond the most
  check_range("--vxlan-port", vxlan_port, 1, 65535);
  check_range("--machine", machine, 0, std::max(1, static_cast<int>(machines.size())) - 1);
  // Each host has a neighbour entry for every other.
  if (const int most = kMostHosts * kMostHosts / hosts; fleet_hosts() > most)
    base::fail("{} hosts are too many for one fleet of such labs: {} at most", fleet_hosts(), most);
  if (const int64_t all = int64_t{fleet_hosts()} * vms; all > kMostVms) {
    base::fail("{} VMs are too many: there are addresses for {}", all, kMostVms);
  }
  for (const std::string& address : machines) {
    in_addr parsed{};
    if (inet_pton(AF_INET, address.c_str(), &parsed) != 1)
      base::fail("--machines: '{}' is not an IPv4 address", address);
    if (std::ranges::count(machines, address) > 1) base::fail("--machines names {} twice", address);
  }
  if (!machines.empty() && agents && key_file.empty()) {
    base::fail("--machines needs --key-file, with the same key on every machine");
  }
}

}  // namespace nearwire::lab
