#pragma once

#include "bench/trial.hpp"

namespace nearwire::bench {

larkspur::Shape shape_of(const Settings& settings, uint64_t seed);
// Larkspur as the settings shape it. `detail` is added to its name.
Subject larkspur_subject(const Settings& settings, const std::string& detail = "");

}  // namespace nearwire::bench
