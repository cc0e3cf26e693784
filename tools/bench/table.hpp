#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace nearwire::bench {

// To about three digits.
std::string short_number(double value);

// A row of results as a table: each figure's range on each path. Under the main figures stands the range of
// each path's ratio to TCP within a round. From three rounds on, their median follows in brackets.
std::vector<std::vector<std::string>> cells_of(const nlohmann::ordered_json& row);

}  // namespace nearwire::bench
