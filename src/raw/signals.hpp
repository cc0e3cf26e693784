#pragma once

#include "raw/state.hpp"

namespace nearwire::raw {

// guest::leave, for a call whose outcome is already in `frame`. If a signal was held, this may not return:
// its handler then returns straight to the program.
void leave_guest(Frame& frame);

}  // namespace nearwire::raw
