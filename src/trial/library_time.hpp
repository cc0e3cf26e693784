// What the library itself costs, by sampling where each core is.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>

namespace nearwire::trial {

inline constexpr double kLongestSampling = 5;  // seconds

// The cores that each network namespace's processes use in the library's own code while `meanwhile` runs.
std::map<ino_t, double> cores_in_library(const std::function<void()>& meanwhile);

}  // namespace nearwire::trial
