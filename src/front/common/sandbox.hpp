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

// Whether executing this file would leave the process under the same AppArmor profile or SELinux label. The
// kernel chooses those by the file that it executes, so a program that has its own cannot be started through
// the loader. False also if that cannot be told.
bool keeps_security_label(const char* program);

}  // namespace nearwire::front
