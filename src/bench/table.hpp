#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace nearwire::bench {

// To about three digits.
std::string short_number(double value);

// A row of results as text: each figure's range on each path, and the range of Nearwire's ratio to each other
// path within a round.
std::string format_row(const nlohmann::ordered_json& row);

}  // namespace nearwire::bench
