// What the guest needs from the front end that it is linked with.
#pragma once

#include <ucontext.h>

#include <csignal>

#include "guest/sys/call.hpp"

namespace nearwire::guest {
struct Thread;
}

namespace nearwire::front {

// The calling thread's record. Called in signal handlers too, on any thread.
guest::Thread& this_thread();

// Redirects the process's system calls to the guest, if that has not been tried yet. False if some will be
// missed, and then no socket may use a ring. With no lock held.
bool catch_all_calls();

// Whether the program of this execve or execveat seems bound to call `guest::start`. It takes many system
// calls.
bool runs_under_guest(const guest::Call& exec);

// Whether the process's seccomp filter, if it has one, lets it ask for and change its cores.
bool filter_allows_affinity();

// Whether the signal came in by the call that `begin_delivery` asked for.
bool is_delivering(const ucontext_t& context);

// If the thread is about to make the epoll wait of a direct path again, leaves it the rest of its timeout.
void shorten_direct_wait(ucontext_t& context);

// For the signal of the kernel's hook. It sends the thread's call to the guest, or gives false if the thread
// is at none.
bool take_turned_back_call(ucontext_t& context);

// For SIGSEGV. If a redirection or the entry has caused it, this changes where the thread goes on.
bool mend_fault(const siginfo_t& info, ucontext_t& context);

// Runs one of the program's signal handlers. It is the last thing that the guest's own handler does.
using Handler = void (*)(int signal, siginfo_t* info, void* context);
[[noreturn]] void run_handler(Handler handler, int signal, siginfo_t* info, ucontext_t& context);

// Makes a system call that may sleep. Gives kRestart instead if this thread holds a signal, or gets one that
// the kernel would restart the call for.
long block(const guest::Call& call);

}  // namespace nearwire::front
