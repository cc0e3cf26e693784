// Has a live host use rings and TCP by turns, and measures both.
//
// A turn has three parts. The host first settles. CPU time and bytes are then read, with nothing else going
// on. Last, taps give the reply times. The library's own time on TCP is sampled while the host settles.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

namespace nearwire::trial {

struct Plan {
  size_t rounds;  // of two turns
  std::chrono::duration<double> turn;
};

// `progress` is called as each turn begins. The agent keeps the result for `status`.
nlohmann::json run(const std::filesystem::path& state_folder, const Plan& plan,
                   const std::function<void(size_t turn, bool is_on_tcp)>& progress);

}  // namespace nearwire::trial
