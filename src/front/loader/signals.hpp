#pragma once

namespace nearwire::raw {

// guest::leave, for a call whose outcome is already in its Frame. If a signal was held, this may not return:
// its handler then returns straight to the program.
void leave_guest();

}  // namespace nearwire::raw
