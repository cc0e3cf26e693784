#pragma once

#include "lab/plan.hpp"

namespace nearwire::lab {

// Throws, naming each limit and how to raise it, if this machine cannot hold the lab. It changes nothing.
void check_limits(const Plan& plan);

}  // namespace nearwire::lab
