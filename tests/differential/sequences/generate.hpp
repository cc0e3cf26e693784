#pragma once

#include <rapidcheck.h>

#include <ostream>
#include <vector>

#include "sequences/step.hpp"

namespace nearwire::differential {

// Random steps for both ends. They shrink towards fewer steps, fewer bytes and the plainest call.
rc::Gen<std::vector<Step>> sequences();

std::ostream& operator<<(std::ostream& out, const Step& step);

}  // namespace nearwire::differential
