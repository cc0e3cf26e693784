#pragma once

#include <functional>

#include "doctor/doctor.hpp"

namespace nearwire::doctor {

struct Check {
  const char* name;
  Outcome failure;
  bool needs_root;
  std::function<std::string()> run;  // returns what it found, or throws
  const char* fix;
};

}  // namespace nearwire::doctor
