// What the process's surroundings allow. A seccomp filter that it has inherited may kill it for a call that
// the program would never have made, and a process cannot read its own filter. So a child tries the calls
// first.
#pragma once

namespace nearwire::front {

// False also if that cannot be told.
bool has_one_thread();

// Whether the process survives every system call that Nearwire makes on its own account. A filter that only
// refuses calls, as those of container runtimes do, passes. The answer is kept.
bool filter_allows_guest();

}  // namespace nearwire::front
