// Settings of the applications themselves that would save CPU time.
#pragma once

#include "traffic/view.hpp"

namespace nearwire::advice {

inline constexpr size_t kTooManyConnectionsInAMinute = 600;

struct Setting {
  std::string service;
  std::string finding;
  std::string cure;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Setting, service, finding, cure)

std::vector<Setting> settings_that_pay(const traffic::View& view);

// What keeps connections open between two sides that run these programs.
std::string cure_for_reconnecting(bool is_from_nginx, const std::set<std::string>& servers_programs);

}  // namespace nearwire::advice
