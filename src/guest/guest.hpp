// The guest as its front ends see it: socket semantics over channels, behind the kernel's own calling
// convention. It uses no malloc, exceptions, C++ runtime or libc state. It needs memcpy, memmove and memset
// from whatever it is linked into, and up to 16 KiB of stack.
#pragma once

#include <csignal>
#include <cstdint>

#include "guest/sys/thread.hpp"
#include "protocol/wire/mailbox.hpp"

namespace nearwire::guest {

// One system call, as the program made it.
struct Call {
  long number;
  long arg[6];
};

// Once in each program, before any other call. Reads NEARWIRE_* settings, and adopts inherited sockets.
void start(char** environment);

// Whether `dispatch` ever does more with this system call than make it. Process creation is apart, below.
bool intercepts(long number);

// The same for this one call, cheaply. False for most calls on descriptors other than TCP sockets.
bool concerns(const Call& call);

// Makes the call, and returns its result or -errno. The program's signal handlers never run inside the guest:
// a signal that arrives meanwhile is held, and delivered just before this returns or restarts the call.
// If the front end holds signals itself, with `enter`, it gets kRestart instead and restarts the call.
// rt_sigaction must come here too, as must execve and execveat.
long dispatch(const Call& call);

// The front end makes fork, vfork and clone itself, between these. kVfork is any child that shares memory
// while its parent waits; it must use its parent's Thread, and calls nothing here but `dispatch`. kSpawn is a
// child whose exec the guest will not see.
enum class Child { kFork, kVfork, kSpawn };
void before_child(Child child);
void after_child_in_parent(Child child);  // also if it failed
void after_fork_in_child();

// A later kSpawn may give its child this descriptor, even if it closes on exec.
void expect_in_spawn(int descriptor);

// Around an exec that does not go through `dispatch`.
void before_exec();
void after_failed_exec();

// Before rt_sigprocmask, with its first two arguments.
void before_mask_change(int how, const void* signals);
// Before the mask is saved, or a new thread is made, with no such call. The functions for children and exec
// above see to it themselves.
void before_mask_is_inherited();

// The socket is about to reach code that cannot see rings. Its unread bytes go back to the kernel.
void keep_on_tcp(int descriptor, wire::Reason reason);
// The same, and the guest forgets the descriptor, because that code may also close it.
void give_away(int descriptor, wire::Reason reason);
// keep_on_tcp for every socket of the process, now and later.
void keep_process_on_tcp(wire::Reason reason);

// Lets go of what an interrupted `dispatch` held, in a thread that is cancelled inside `front::block`.
void abandon_call();

// Makes a system call that may sleep, unless this thread holds a signal or gets one first.
long interruptible(const Call& call);

// Each front end defines these.
namespace front {

// The calling thread's state, all zero at first. Called in signal handlers too, on any thread.
Thread& this_thread();

// Calls `interruptible`, with whatever must surround a wait (for libc, a cancellation point).
long block(const Call& call);

// Whether libc sets this signal's handler where the guest cannot see.
bool libc_owns_signal(int signal);

// Runs one of the program's signal handlers. It is the last thing that the guest's own handler does.
using Handler = void (*)(int signal, siginfo_t* info, void* context);
void run_handler(Handler handler, int signal, siginfo_t* info, void* context);

// Calls keep_process_on_tcp if the program has system calls that the front end would not see. Called with no
// lock held, before the guest follows a TCP socket.
void audit_program();

}  // namespace front

}  // namespace nearwire::guest
