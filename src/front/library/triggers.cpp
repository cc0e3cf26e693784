// The libc functions that show that a process is about to need the guest. Each is exported under its own
// name, may start the redirection, and goes on to the definition that it hides. None does anything else.
#include <dlfcn.h>
#include <netinet/in.h>
#include <spawn.h>
#include <sys/prctl.h>

#include <csignal>
#include <optional>

#include "front/common/route.hpp"
#include "front/common/system.hpp"
#include "front/common/text.hpp"
#include "front/entry/reach.hpp"
#include "front/library/commands.hpp"
#include "front/library/library.hpp"
#include "front/library/objects.hpp"
#include "guest/guest.hpp"

namespace nearwire::front {

// What a call means, from its arguments.
using Meaning = bool (*)(const long* arguments);

struct Trigger {
  // Where the exported function jumps: to nearwire_on_trigger, and later straight to the hidden definition.
  void* next;
  Hidden* hidden;
  Meaning needs_guest;
  // Sees every call, whatever has been decided. It may give another function to go on to, or null.
  void* (*watch)(const long* arguments) = nullptr;
};

namespace {

// The process that last called vfork, if it has not called fork since.
long vfork_parent;

bool always(const long* /*arguments*/) {
  return true;
}

bool makes_tcp_socket(const long* arguments) {
  const int domain = static_cast<int>(arguments[0]);
  return (domain == AF_INET || domain == AF_INET6) &&
         (static_cast<int>(arguments[1]) & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) == SOCK_STREAM;
}

// A library that binds deeply calls libc's own definitions, and so pulls no trigger. The JVM and PHP's
// compiler may map their code before they pull one, and it is known for theirs only if that is seen. A JVM
// first loads libjimage or libjava, however it was loaded itself.
bool loads_unseen_code(const long* arguments) {
  const std::string_view path = arguments[0] != 0 ? guest::pointer<const char>(arguments[0]) : "";
  return (arguments[1] & RTLD_DEEPBIND) != 0 || path.ends_with("/libjimage.so") ||
         path.ends_with("/libjava.so") || path.ends_with("opcache.so");
}

// The parent's guest may have stretched the table of descriptors, and the kernel would read past the sets.
bool may_overrun_sets(const long* arguments) {
  return static_cast<int>(arguments[0]) > FD_SETSIZE;
}

bool notifies_by_thread(const long* arguments) {
  return arguments[1] != 0 && guest::pointer<sigevent>(arguments[1])->sigev_notify == SIGEV_THREAD;
}

bool call_needs_guest(const long* arguments) {
  const long number = arguments[0];
  if (guest::installs_filter({number, {arguments[1], arguments[2], arguments[3]}})) {
    can_look_for_library = false;
    stay_out();
  }
  switch (number) {
    case SYS_socket:
      return makes_tcp_socket(arguments + 1);
    case SYS_select:
    case SYS_pselect6:
      return may_overrun_sets(arguments + 1);
    case SYS_accept:
    case SYS_accept4:
    case SYS_recvmsg:
    case SYS_recvmmsg:
    case SYS_pidfd_getfd:
    case SYS_epoll_create:
    case SYS_epoll_create1:
    case SYS_io_uring_setup:
    case SYS_landlock_restrict_self:
    case SYS_execve:
    case SYS_execveat:
      return true;
    default:
      return false;
  }
}

bool prctl_needs_guest(const long* arguments) {
  const long call[] = {SYS_prctl, arguments[0], arguments[1], arguments[2]};
  return call_needs_guest(call);
}

// Only the child can choose the Route, once it has carried out its file actions.
bool spawns_with_library(const long* arguments) {
  return asks_for_library(guest::pointer<char* const>(arguments[5]));
}

// A process whose calls are not redirected has no child that could.
template <Hidden& hidden, bool kByName>
int spawn_unseen(pid_t* child, const char* program, const posix_spawn_file_actions_t* actions,
                 const posix_spawnattr_t* attributes, char* const* arguments, char* const* environment) {
  const auto start = [&](char* const* variables) {
    return reinterpret_cast<decltype(&posix_spawn)>(hidden.get())(child, program, actions, attributes,
                                                                  arguments, variables);
  };
  if (program == nullptr || must_leave_out_library(environment) || may_copy_socket_to_errors(actions))
    return Route::without_library(environment).without_loader(start);
  std::optional<FoundInPath> found;
  const char* path = kByName ? found.emplace(program, value_in(environ, "PATH=")).path() : program;
  return Route(path, environment, Route::kNoLoader | Route::kByPath).without_loader(start);
}

template <Hidden& hidden, bool kByName>
void* watch_spawn(const long* /*arguments*/) {
  return must_route_programs() ? reinterpret_cast<void*>(spawn_unseen<hidden, kByName>) : nullptr;
}

template <Hidden& hidden>
void* watch_shell(const long* /*arguments*/) {
  const ShellStarter unseen = [](long first, long second, long third) {
    return start_shell(reinterpret_cast<ShellStarter>(hidden.get()), first, second, third);
  };
  return must_route_programs() ? reinterpret_cast<void*>(unseen) : nullptr;
}

// A program that asks whether its libc has such a function finds the trigger, so that must work in any libc.
// The guest sees the calls that libc's `syscall` makes.
template <Hidden& hidden, long kNumber, Hidden& any_call>
void* watch_for_lack(const long* /*arguments*/) {
  long (*const stand_in)(long, long, long, long, long) = [](auto... arguments) {
    return reinterpret_cast<decltype(&syscall)>(any_call.get())(kNumber, arguments...);
  };
  hidden.get();
  return hidden.address == nullptr ? reinterpret_cast<void*>(stand_in) : nullptr;
}

bool note_vfork(const long* /*arguments*/) {
  vfork_parent = sys(SYS_getpid);
  return false;
}

bool note_fork(const long* /*arguments*/) {
  vfork_parent = 0;
  return false;
}

// The code is its parent's too, and the signal handlers are not.
bool is_vfork_child() {
  return vfork_parent != 0 && vfork_parent == sys(SYS_getppid);
}

}  // namespace

// Returns the function to go on to.
extern "C" void* nearwire_on_trigger(Trigger& trigger, const long* arguments) {
  start_library();
  if (is_undecided() && trigger.needs_guest(arguments) && is_undecided() && !is_vfork_child())
    catch_all_calls();
  if (void* other = trigger.watch != nullptr ? trigger.watch(arguments) : nullptr) return other;
  void* hidden = trigger.hidden->get();
  if (!is_undecided() && trigger.watch == nullptr && hidden == trigger.hidden->address) trigger.next = hidden;
  return hidden;
}

asm(R"(
.macro export_trigger name
  .pushsection .text.hot.triggers, "ax", @progbits
  .globl \name
  .type \name, @function
\name:
  .cfi_startproc
  jmp *nearwire_trigger_\name(%rip)
nearwire_pull_\name:
  lea nearwire_trigger_\name(%rip), %r11
  jmp nearwire_pull_trigger
  .cfi_endproc
  .popsection
.endm
)");

#define NEARWIRE_TRIGGER(name, ...)                                                   \
  NEARWIRE_HIDDEN hidden_##name{#name};                                               \
  extern "C" {                                                                        \
  [[gnu::visibility("hidden")]] extern char nearwire_pull_##name[];                   \
  Trigger nearwire_trigger_##name{nearwire_pull_##name, &hidden_##name, __VA_ARGS__}; \
  }                                                                                   \
  asm("export_trigger " #name)

// Code that would miss the triggers.
NEARWIRE_TRIGGER(dlopen, loads_unseen_code);
NEARWIRE_TRIGGER(dlmopen, always);
NEARWIRE_TRIGGER(syscall, call_needs_guest);

// Threads.
NEARWIRE_TRIGGER(pthread_create, always);
NEARWIRE_TRIGGER(thrd_create, always);
NEARWIRE_TRIGGER(clone, always);
NEARWIRE_TRIGGER(timer_create, notifies_by_thread);

// Programs that libc executes by calls of its own.
NEARWIRE_TRIGGER(posix_spawn, spawns_with_library, watch_spawn<hidden_posix_spawn, false>);
NEARWIRE_TRIGGER(posix_spawnp, spawns_with_library, watch_spawn<hidden_posix_spawnp, true>);
NEARWIRE_TRIGGER(system, always, watch_shell<hidden_system>);
NEARWIRE_TRIGGER(popen, always, watch_shell<hidden_popen>);
NEARWIRE_TRIGGER(wordexp, always, watch_shell<hidden_wordexp>);
NEARWIRE_TRIGGER(execveat, always, watch_for_lack<hidden_execveat, SYS_execveat, hidden_syscall>);

// Sockets, and the sets that may come to watch them.
NEARWIRE_TRIGGER(socket, makes_tcp_socket);
NEARWIRE_TRIGGER(accept, always);
NEARWIRE_TRIGGER(accept4, always);
NEARWIRE_TRIGGER(recvmsg, always);
NEARWIRE_TRIGGER(recvmmsg, always);
NEARWIRE_TRIGGER(pidfd_getfd, always, watch_for_lack<hidden_pidfd_getfd, SYS_pidfd_getfd, hidden_syscall>);
NEARWIRE_TRIGGER(epoll_create, always);
NEARWIRE_TRIGGER(epoll_create1, always);
NEARWIRE_TRIGGER(select, may_overrun_sets);
NEARWIRE_TRIGGER(pselect, may_overrun_sets);

// After this, /proc and the libraries' files may be out of reach.
NEARWIRE_TRIGGER(chroot, always);

// What makes redirecting unsafe.
NEARWIRE_TRIGGER(prctl, prctl_needs_guest);
NEARWIRE_TRIGGER(vfork, note_vfork);
NEARWIRE_TRIGGER(fork, note_fork);

}  // namespace nearwire::front
