// libnearwire.so is preloaded into every dynamic program, and most never need it. So it changes nothing until
// a trigger shows that the process is about to get a second thread or a TCP socket. Then it redirects the
// system calls of all the code that is loaded, which is safe only while no other thread runs.
//
// A trigger can be missed, for example by code that makes its own system calls. A socket that the guest has
// not seen stays on TCP, and so does a process that already has threads.
//
// The guest must start before any code of the program's, since a socket may have come through exec with bytes
// that only the guest can find. musl runs a preloaded library's constructor first. glibc runs it last, unless
// it is linked with `-z initfirst`. Only one library can have that place, and before glibc 2.34 libpthread
// takes it. The guest then starts from `__gmon_start__`.
#pragma once

namespace nearwire::front {

// Starts the guest, if a trigger has come before the library's constructor.
void start_library();

// Whether it is still open if the process's calls will be redirected.
bool is_undecided();

// They never will be, and the library makes no system call of its own from now on.
void stay_out();

// Whether a program that is executed would get no Route, unless the library's functions see to it.
bool must_route_programs();

// Whether a program with this environment must be executed without the library, as entry/reach.hpp says.
bool must_leave_out_library(char* const* environment);

}  // namespace nearwire::front
