// Whether the library is still within reach of a process that may make no call of its own, and so cannot look
// for it at an exec (see common/route.hpp). It looks one last time before that, and takes the library for
// lost after any later change of its root.
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::front {

// As the program starts. `may_look` is false under a filter that nobody has vouched for.
void start_minding_reach(char* const* environment, bool may_look);

// Before the process loses the right to its own calls.
void look_for_library_once_more();
bool can_look_for_library();

bool changes_root(const guest::Call& call);
void before_root_changes();

// The library's name is then gone from the LD_PRELOAD that the program started with. The program may have
// made copies.
bool may_be_out_of_reach();

// The library and the loader each define this.
char* const* programs_environment();

}  // namespace nearwire::front
