// Starting processes and programs. fork is covered by pthread_atfork, and vfork is in vfork.S.
#include <alloca.h>
#include <sched.h>
#include <spawn.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <optional>
#include <utility>

#include "front/common/route.hpp"
#include "front/libc/hook.hpp"

namespace {

namespace guest = nearwire::guest;
namespace raw = nearwire::raw;
using guest::Child;

template <typename Start>
auto spawning(Start&& start) {
  guest::before_child(Child::kSpawn);
  const auto result = start();
  guest::after_child_in_parent(Child::kSpawn);
  return result;
}

template <typename Execute>
int executing(Execute&& execute) {
  guest::before_exec();
  const int result = execute();
  guest::after_failed_exec();
  return result;
}

enum class Lookup { kPath, kName };

// Starts a Go or static program through the loader. `start` gets a path and an environment.
template <typename Start>
int routed(Lookup lookup, const char* program, char* const* environment, Start&& start) {
  if (program != nullptr && !raw::sandboxed()) {
    const char* path = program;
    std::optional<raw::FoundInPath> found;
    if (lookup == Lookup::kName) path = found.emplace(program, getenv("PATH")).path();
    if (raw::Route(path, environment).try_loader(start)) return 0;
  }
  return start(program, environment);
}

// Gathers the arguments of execl and its like. `execute` gets them, and the list at what follows them.
template <typename Execute>
int with_arguments(const char* first, va_list list, Execute&& execute) {
  va_list counting;
  va_copy(counting, list);
  size_t count = 1;
  for (const char* next = first; next != nullptr; next = va_arg(counting, const char*)) ++count;
  va_end(counting);
  auto** arguments = static_cast<char**>(alloca(count * sizeof(char*)));
  arguments[0] = const_cast<char*>(first);
  for (size_t index = 1; index < count; ++index) arguments[index] = va_arg(list, char*);
  return execute(arguments, list);
}

struct CloneStart {
  int (*function)(void*);
  void* argument;
};

int start_cloned_process(void* start) {
  guest::after_fork_in_child();
  return static_cast<CloneStart*>(start)->function(static_cast<CloneStart*>(start)->argument);
}

}  // namespace

extern "C" void nearwire_before_vfork() {
  guest::before_child(Child::kVfork);
}

extern "C" int nearwire_after_vfork(long result) {
  guest::after_child_in_parent(Child::kVfork);
  return nearwire::preload::with_errno(result);
}

// What pthread_atfork calls. The handlers that were registered first run nearest to the fork. Those must be
// the guest's, which hold its lock, even if another library starts before this one.
NEARWIRE_HOOK(int, __register_atfork,
              (void (*before)(), void (*in_parent)(), void (*in_child)(), void* library)) {
  nearwire::preload::watch_forks();
  return NEARWIRE_NEXT(__register_atfork)(before, in_parent, in_child, library);
}

// This also covers the forks that libc makes itself, in daemon and forkpty.
void nearwire::preload::watch_forks() {
  static bool watching = false;  // first set while the process starts, by its only thread
  if (std::exchange(watching, true)) return;
  hook___register_atfork([] { guest::before_child(Child::kFork); },
                         [] { guest::after_child_in_parent(Child::kFork); }, guest::after_fork_in_child,
                         nullptr);
}

NEARWIRE_HOOK(pid_t, _Fork, ()) {
  guest::before_child(Child::kFork);
  const pid_t child = NEARWIRE_NEXT(_Fork)();
  child == 0 ? guest::after_fork_in_child() : guest::after_child_in_parent(Child::kFork);
  return child;
}

NEARWIRE_HOOK(int, clone,
              (int (*function)(void*), void* stack, int flags, void* argument, pid_t* parent_id,
               void* storage, pid_t* child_id)) {
  const auto next = NEARWIRE_NEXT(clone);
  const bool like_vfork =
      (flags & (CLONE_VM | CLONE_VFORK | CLONE_FILES | CLONE_SETTLS)) == (CLONE_VM | CLONE_VFORK);
  // The guest has one table of descriptors for each address space.
  if (!like_vfork && ((flags & CLONE_VM) != 0) != ((flags & CLONE_FILES) != 0)) {
    guest::keep_process_on_tcp(nearwire::wire::Reason::kRawSystemCalls);
  }
  if (function == nullptr || ((flags & CLONE_VM) != 0 && !like_vfork)) {
    return next(function, stack, flags, argument, parent_id, storage, child_id);
  }
  const Child child = like_vfork ? Child::kVfork : Child::kFork;
  CloneStart start{function, argument};
  guest::before_child(child);
  const int result = next(like_vfork ? function : start_cloned_process, stack, flags,
                          like_vfork ? argument : &start, parent_id, storage, child_id);
  guest::after_child_in_parent(child);
  return result;
}

NEARWIRE_HOOK(int, posix_spawn,
              (pid_t * child, const char* path, const posix_spawn_file_actions_t* actions,
               const posix_spawnattr_t* attributes, char* const* arguments, char* const* environment)) {
  const auto next = NEARWIRE_NEXT(posix_spawn);
  return routed(Lookup::kPath, path, environment, [&](const char* program, char* const* variables) {
    return spawning([&] { return next(child, program, actions, attributes, arguments, variables); });
  });
}

NEARWIRE_HOOK(int, posix_spawnp,
              (pid_t * child, const char* name, const posix_spawn_file_actions_t* actions,
               const posix_spawnattr_t* attributes, char* const* arguments, char* const* environment)) {
  const auto next = NEARWIRE_NEXT(posix_spawnp);
  return routed(Lookup::kName, name, environment, [&](const char* program, char* const* variables) {
    return spawning([&] { return next(child, program, actions, attributes, arguments, variables); });
  });
}

NEARWIRE_HOOK(int, posix_spawn_file_actions_adddup2,
              (posix_spawn_file_actions_t * actions, int from, int onto)) {
  guest::expect_in_spawn(from);
  return NEARWIRE_NEXT(posix_spawn_file_actions_adddup2)(actions, from, onto);
}

NEARWIRE_HOOK(FILE*, popen, (const char* command, const char* mode)) {
  const auto next = NEARWIRE_NEXT(popen);
  return spawning([&] { return next(command, mode); });
}

// It returns only when the command ends, and other threads should not do without rings for that long.
NEARWIRE_HOOK(int, system, (const char* command)) {
  spawning([] { return 0; });
  return NEARWIRE_NEXT(system)(command);
}

NEARWIRE_HOOK(int, execve, (const char* path, char* const* arguments, char* const* environment)) {
  const auto next = NEARWIRE_NEXT(execve);
  return routed(Lookup::kPath, path, environment, [&](const char* program, char* const* variables) {
    return executing([&] { return next(program, arguments, variables); });
  });
}

NEARWIRE_HOOK(int, execvpe, (const char* name, char* const* arguments, char* const* environment)) {
  const auto next = NEARWIRE_NEXT(execvpe);
  return routed(Lookup::kName, name, environment, [&](const char* program, char* const* variables) {
    return executing([&] { return next(program, arguments, variables); });
  });
}

NEARWIRE_HOOK(int, fexecve, (int program, char* const* arguments, char* const* environment)) {
  const auto next = NEARWIRE_NEXT(fexecve);
  return executing([&] { return next(program, arguments, environment); });
}

NEARWIRE_HOOK(int, execveat,
              (int folder, const char* path, char* const* arguments, char* const* environment, int flags)) {
  return nearwire::preload::with_errno(
      raw::dispatch_exec(guest::call_of(SYS_execveat, folder, path, arguments, environment, flags)));
}

NEARWIRE_HOOK(int, execv, (const char* path, char* const* arguments)) {
  return hook_execve(path, arguments, environ);
}

NEARWIRE_HOOK(int, execvp, (const char* name, char* const* arguments)) {
  return hook_execvpe(name, arguments, environ);
}

NEARWIRE_HOOK(int, execl, (const char* path, const char* first, ...)) {
  va_list list;
  va_start(list, first);
  const int result =
      with_arguments(first, list, [&](char** arguments, va_list) { return hook_execv(path, arguments); });
  va_end(list);
  return result;
}

NEARWIRE_HOOK(int, execlp, (const char* name, const char* first, ...)) {
  va_list list;
  va_start(list, first);
  const int result =
      with_arguments(first, list, [&](char** arguments, va_list) { return hook_execvp(name, arguments); });
  va_end(list);
  return result;
}

NEARWIRE_HOOK(int, execle, (const char* path, const char* first, ...)) {
  va_list list;
  va_start(list, first);
  const int result = with_arguments(first, list, [&](char** arguments, va_list rest) {
    return hook_execve(path, arguments, va_arg(rest, char**));
  });
  va_end(list);
  return result;
}
