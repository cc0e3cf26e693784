#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <set>
#include <string>

namespace nearwire::agent {

// What the operator keeps on TCP.
struct Policy {
  bool drained = false;  // everything
  std::set<std::string> vms;
  std::set<uint16_t> ports;     // of either end
  bool first_exchange = false;  // of each connection. It is only ever a setting, so it is not stored
  bool wide_families =
      false;  // likewise. Workers share channels even if they cannot read each other's memory
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Policy, drained, vms, ports)

}  // namespace nearwire::agent
