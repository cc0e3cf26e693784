// Whether the library is still within reach of a process that may make no call of its own, and so cannot look
// for it at an exec (see common/route.hpp). It looks one last time before that, and takes the library for
// lost after any later change of its root. Nor can it tell whether the next program is a static one. So it
// passes the library on only with a new assurance, without which its descendants stay on TCP anyway.
#pragma once

#include <string_view>

#include "guest/sys/call.hpp"

namespace nearwire::front {

// As the program starts. `may_look` is false under a filter that nobody has vouched for.
void start_minding_reach(char* const* environment, bool may_look);

// Before the process loses the right to its own calls.
void look_for_library_once_more();
bool can_look_for_library();

bool changes_root(const guest::Call& call);
void before_root_changes();

// For a process that cannot look. `trial` is the next program's value of kTrialVariable.
bool may_pass_library_on(std::string_view trial);

// The library and the loader each define this.
char* const* programs_environment();

}  // namespace nearwire::front
