#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace nearwire::control {

// Some agents' answers to `status`, in Prometheus's text format.
std::string prometheus_text(const std::vector<nlohmann::json>& hosts);

}  // namespace nearwire::control
