// Starts Go and static programs through the loader, from a process whose calls are not redirected. A shell or
// a build tool would otherwise pay for the redirection only to execute something.
#include <alloca.h>
#include <spawn.h>
#include <unistd.h>

#include <cstdarg>
#include <optional>

#include "front/common/route.hpp"
#include "front/common/text.hpp"
#include "front/library/library.hpp"
#include "front/library/objects.hpp"

// Defines a function that is exported as `name`, whatever libc's headers declare under that name.
#define NEARWIRE_EXPORT(name, parameters)                                              \
  extern "C" [[gnu::visibility("default")]] int exported_##name parameters asm(#name); \
  extern "C" int exported_##name parameters

namespace nearwire::front {
namespace {

NEARWIRE_HIDDEN hidden_execve{"execve"};
NEARWIRE_HIDDEN hidden_execvpe{"execvpe"};
NEARWIRE_HIDDEN hidden_posix_spawn{"posix_spawn"};
NEARWIRE_HIDDEN hidden_posix_spawnp{"posix_spawnp"};

enum class Lookup { kPath, kName };

// `start` gets a path and an environment.
template <typename Start>
int routed(Lookup lookup, const char* program, char* const* environment, Start start) {
  start_library();
  if (program != nullptr && must_route_programs()) {
    const char* path = program;
    std::optional<FoundInPath> found;
    if (lookup == Lookup::kName) path = found.emplace(program, value_in(environ, "PATH=")).path();
    if (Route(path, environment).try_loader(start)) return 0;
  }
  return start(program, environment);
}

int execute(Hidden& hidden, Lookup lookup, const char* program, char* const* arguments,
            char* const* environment) {
  return routed(lookup, program, environment, [&](const char* path, char* const* variables) {
    return reinterpret_cast<decltype(&execve)>(hidden.get())(path, arguments, variables);
  });
}

int spawn(Hidden& hidden, Lookup lookup, pid_t* child, const char* program,
          const posix_spawn_file_actions_t* actions, const posix_spawnattr_t* attributes,
          char* const* arguments, char* const* environment) {
  return routed(lookup, program, environment, [&](const char* path, char* const* variables) {
    return reinterpret_cast<decltype(&posix_spawn)>(hidden.get())(child, path, actions, attributes, arguments,
                                                                  variables);
  });
}

// For execl and its like. The environment follows the arguments if `has_environment`.
int execute_list(Hidden& hidden, Lookup lookup, const char* program, const char* first, va_list list,
                 bool has_environment) {
  va_list counting;
  va_copy(counting, list);
  size_t count = 1;
  for (const char* next = first; next != nullptr; next = va_arg(counting, const char*)) ++count;
  va_end(counting);
  auto** arguments = static_cast<char**>(alloca(count * sizeof(char*)));
  arguments[0] = const_cast<char*>(first);
  for (size_t index = 1; index < count; ++index) arguments[index] = va_arg(list, char*);
  return execute(hidden, lookup, program, arguments, has_environment ? va_arg(list, char**) : environ);
}

}  // namespace

NEARWIRE_EXPORT(posix_spawn,
                (pid_t * child, const char* path, const posix_spawn_file_actions_t* actions,
                 const posix_spawnattr_t* attributes, char* const* arguments, char* const* environment)) {
  return spawn(hidden_posix_spawn, Lookup::kPath, child, path, actions, attributes, arguments, environment);
}

NEARWIRE_EXPORT(posix_spawnp,
                (pid_t * child, const char* name, const posix_spawn_file_actions_t* actions,
                 const posix_spawnattr_t* attributes, char* const* arguments, char* const* environment)) {
  return spawn(hidden_posix_spawnp, Lookup::kName, child, name, actions, attributes, arguments, environment);
}

NEARWIRE_EXPORT(execve, (const char* path, char* const* arguments, char* const* environment)) {
  return execute(hidden_execve, Lookup::kPath, path, arguments, environment);
}

NEARWIRE_EXPORT(execv, (const char* path, char* const* arguments)) {
  return execute(hidden_execve, Lookup::kPath, path, arguments, environ);
}

NEARWIRE_EXPORT(execvpe, (const char* name, char* const* arguments, char* const* environment)) {
  return execute(hidden_execvpe, Lookup::kName, name, arguments, environment);
}

NEARWIRE_EXPORT(execvp, (const char* name, char* const* arguments)) {
  return execute(hidden_execvpe, Lookup::kName, name, arguments, environ);
}

#define NEARWIRE_EXPORT_LIST(name, hidden, lookup, has_environment)                         \
  NEARWIRE_EXPORT(name, (const char* program, const char* first, ...)) {                    \
    va_list list;                                                                           \
    va_start(list, first);                                                                  \
    const int result = execute_list(hidden, lookup, program, first, list, has_environment); \
    va_end(list);                                                                           \
    return result;                                                                          \
  }

NEARWIRE_EXPORT_LIST(execl, hidden_execve, Lookup::kPath, false)
NEARWIRE_EXPORT_LIST(execle, hidden_execve, Lookup::kPath, true)
NEARWIRE_EXPORT_LIST(execlp, hidden_execvpe, Lookup::kName, false)

}  // namespace nearwire::front
