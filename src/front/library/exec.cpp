// Gives programs their Route, from a process whose calls are not redirected. A shell or
// a build tool would otherwise pay for the redirection only to execute something.
#include <alloca.h>
#include <unistd.h>

#include <cstdarg>
#include <optional>

#include "front/common/route.hpp"
#include "front/common/text.hpp"
#include "front/entry/reach.hpp"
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
NEARWIRE_HIDDEN hidden_fexecve{"fexecve"};

enum class Lookup { kPath, kName };

unsigned options_for(Lookup lookup) {
  return (lookup == Lookup::kName ? Route::kTriesShell : 0U) | (can_look_for_library ? 0U : Route::kNoLoader);
}

int execute(Hidden& hidden, Lookup lookup, const char* program, char* const* arguments,
            char* const* environment) {
  start_library();
  const auto start = [&](const char* path, char* const* variables) {
    return reinterpret_cast<decltype(&execve)>(hidden.get())(path, arguments, variables);
  };
  const auto start_program = [&](char* const* variables) { return start(program, variables); };
  if (must_leave_out_library(environment))
    return Route::without_library(environment).without_loader(start_program);
  if (program == nullptr || !must_route_programs()) return start(program, environment);
  std::optional<FoundInPath> found;
  const Route route(
      lookup == Lookup::kName ? found.emplace(program, value_in(environ, "PATH=")).path() : program,
      environment, options_for(lookup));
  route.try_loader(start);
  return route.without_loader(start_program);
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

NEARWIRE_EXPORT(fexecve, (int file, char* const* arguments, char* const* environment)) {
  start_library();
  const auto start = [&](char* const* variables) {
    return reinterpret_cast<decltype(&fexecve)>(hidden_fexecve.get())(file, arguments, variables);
  };
  if (must_leave_out_library(environment)) return Route::without_library(environment).without_loader(start);
  if (!must_route_programs()) return start(environment);
  return Route(PathOfFile(file).path(), environment, Route::kNoLoader).without_loader(start);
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
