// The guest as the front end sees it: socket semantics over channels, behind the kernel's own calling
// convention. It uses no malloc, exceptions, C++ runtime, libc or vector register. It needs memcpy, memmove
// and memset from whatever it is linked into, and up to 16 KiB of stack.
//
// The thread has a note whenever it calls anything here, so its signals are held.
#pragma once

#include "guest/sys/call.hpp"
#include "guest/sys/thread.hpp"
#include "protocol/wire/mailbox.hpp"

namespace nearwire::guest {

// Once in each program, before any other call. Reads NEARWIRE_* settings, and adopts inherited sockets.
// `table_size` is that of the kernel's table of descriptors, or 0 if it is not known.
void start(char** environment, int table_size = 0);

// Whether `dispatch` ever does more with this system call than pass it. Making children is apart, below.
bool intercepts(long number);
// Whether it does so only if the call's first argument has a descriptor word.
bool intercepts_only_on_own_descriptors(long number);

// The slow path. Returns the call's result or -errno, kRestart or kPass.
long dispatch(const Call& call);

// For an epoll wait whose descriptor is in the thread's note, and has a word. It gives kSlowPath too. The
// entry calls it by this name, as it does the short paths of socket/short_path.hpp.
long try_short_wait(const Call& call, Thread& thread) asm("nearwire_try_short_wait");

// Each gives the result of a direct call that the entry could not finish by itself.
long after_direct_transfer(const Call& call, long result);
long after_direct_end(const Call& call);  // a read that gave 0
long after_direct_wait(const Call& call, long result, Thread& thread);

// Sends the wake-ups that the thread owes, if any.
void pay_wakes(Thread& thread);

// The front end makes fork, vfork and clone itself, between these. They are not called for a thread. The
// child of a kVfork uses its parent's Thread.
void before_child(Child child);
void after_child_in_parent(Child child);
void after_fork_in_child();
// Before each slow call while `due_after_fork` is set. True if the call is to go to the kernel as it is.
bool passes_after_fork(const Call& call);

// Before the process, or a child that it is about to make, is cut off from its VM's network.
void before_losing_agent();
// After that, for a forked child in a new network namespace.
void expect_child_out_of_reach();

// Before the process ends, or executes a program with slots held off.
enum class Exit { kForGood, kByExec };
void before_exit(Exit exit);
// With process_lock. Undoes that, and allows slots again.
void after_failed_exec();
// Before its main thread ends, which the others may outlive.
void before_main_thread_exits();

// Whether the call would give the process a seccomp filter, or turn on Syscall User Dispatch.
bool installs_filter(const Call& call);
// Whether it has been given one. The guest then makes no system call of its own.
bool is_sandboxed();

// The socket is about to reach code that cannot see rings. Its unread bytes are recalled.
void keep_on_tcp(int descriptor, wire::Reason reason);
// keep_on_tcp for every socket of the process, now and later.
void keep_process_on_tcp(wire::Reason reason);

}  // namespace nearwire::guest
