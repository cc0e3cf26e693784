// Traffic by VM and by pair, from two looks at the agents.
#pragma once

#include <chrono>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <vector>

namespace nearwire::control {

struct Sample {
  std::chrono::steady_clock::time_point time;
  nlohmann::json status;
  nlohmann::json connections;
};

Sample take_sample(const std::vector<std::filesystem::path>& state_folders);

// {"vms": [{"vm", "host", RATES}], "pairs": [{"from", "to", RATES}]}, each the busiest first. RATES are
// shm_bytes_per_second and tcp_bytes_per_second, as written, and shm_connections. A pair's rates cover only
// the connections that both samples list. "to" is an address if no known VM has it.
nlohmann::json rates_between(const Sample& before, const Sample& after);

}  // namespace nearwire::control
