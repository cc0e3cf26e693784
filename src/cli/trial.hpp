// A trial's result in words.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace nearwire::cli {

// One line, on the whole host.
std::string trial_summary(const nlohmann::json& result);

}  // namespace nearwire::cli
