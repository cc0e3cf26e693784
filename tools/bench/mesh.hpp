#pragma once

#include "bench/trial.hpp"

namespace nearwire::bench {

// Larkspur as the settings shape it. `detail` is added to its name.
Subject larkspur_subject(const Settings& settings, const std::string& detail = "");

}  // namespace nearwire::bench
