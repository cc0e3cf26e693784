// What the process's surroundings allow. A seccomp filter that it has inherited may refuse a call that the
// program would never have made, or kill for it, and a process cannot read its own filter. So a child tries
// the calls first. The filter may also kill for one of kCallsBeforeTrial, so those need an assurance: whoever
// installed the filter sets kTrialVariable to "yes". The drop-in for systemd and the wrappers for container
// runtimes set it from the unit or the profile.
//
// Without one the process stays on TCP, having made only calls that a dynamic linker makes too.
#pragma once

#include <string_view>

namespace nearwire::front {

inline constexpr std::string_view kTrialVariable = "NEARWIRE_SECCOMP_TRIAL=";
// These start the guest, follow a vfork, and make the child.
inline constexpr std::string_view kCallsBeforeTrial[] = {
    "clock_gettime", "poll", "fstat", "fcntl", "getpid", "getppid", "rt_sigprocmask", "clone", "wait4"};

// Reads kTrialVariable as a program starts. A "yes" is overwritten with the number of the process's filters,
// so that its descendants do not take it to cover a filter that was added later.
void note_assurance(char* const* environment);

// What a program's status file says as it starts.
struct Beginnings {
  int filters = -1;    // if it cannot be told
  int table_size = 0;  // every open descriptor lies below this, unless it is 0
};
Beginnings read_beginnings();

// Whether the process has an assurance, or has no filter and may read the time-stamp counter.
bool may_start_guest(const Beginnings& beginnings);
// The same, for a program that this process would execute with this environment.
bool may_start_guest(char* const* environment);

// Whether the process has one thread, and `filter_allows_guest`. It `is_starting` if the program has not run
// since `read_beginnings`. After a yes, the caller must call the second before any filter is installed.
bool may_catch_calls(bool is_starting);
void expect_filter();

// Whether the filter lets through every system call that Nearwire needs to make on its own account. The
// answer is kept. False also while the thread may not read the time-stamp counter.
bool filter_allows_guest();

// Whether this file would run with ids or capabilities that are not its user's. Its dynamic linker then
// ignores LD_PRELOAD. Under a filter that has not been tried, the file's capabilities are not looked at.
bool gains_privileges(const char* program);

// Whether executing this file would leave the process under the same AppArmor profile or SELinux label. The
// kernel chooses those by the file that it executes, so a program that has its own cannot be started through
// the loader. False also if that cannot be told.
bool keeps_security_label(const char* program);

}  // namespace nearwire::front
