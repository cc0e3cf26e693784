#include "front/entry/exec.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "front/common/route.hpp"
#include "front/common/system.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::front {

namespace {

// The path, arguments and environment of an exec. Null for an execveat that depends on a descriptor or has
// flags.
const long* plain_arguments_of(const guest::Call& call) {
  if (call.number == SYS_execve) return call.arg;
  return static_cast<int>(call.arg[0]) == AT_FDCWD && static_cast<int>(call.arg[4]) == 0 ? call.arg + 1
                                                                                         : nullptr;
}

bool can_read_text(const char* text) {
  for (char letter = 0; guest::copy(&letter, text, 1); ++text) {
    if (letter == 0) return true;
  }
  return false;
}

bool can_read_environment(char* const* environment) {
  if (environment == nullptr) return true;
  const guest::CatchingFaults catching(this_thread());
  for (char* variable = nullptr; guest::copy(static_cast<void*>(&variable), environment, sizeof variable);
       ++environment) {
    if (variable == nullptr) return true;
    if (!can_read_text(variable)) break;
  }
  return false;
}

long route_and_execute(guest::Call call) {
  const long* arg = plain_arguments_of(call);
  long& variables = call.arg[call.number == SYS_execve ? 2 : 3];
  if (!can_read_environment(guest::pointer<char* const>(variables))) return guest::kPass;
  const PathOfFile file(static_cast<int>(call.arg[0]));
  const Route route(arg != nullptr ? guest::pointer<const char>(arg[0]) : file.path(),
                    guest::pointer<char* const>(variables));
  long result = 0;
  route.try_loader([&](const char* loader, char* const* environment) {
    result = guest::dispatch(guest::call_of(SYS_execve, loader, arg[1], environment));
  });
  if (result == guest::kRestart) return result;
  return route.without_loader([&](char* const* environment) {
    variables = guest::word(environment);
    return guest::dispatch(call);
  });
}

}  // namespace

// A seccomp filter may kill the process for any call that the program would not have made itself, such as
// those of a Route or of the loader.
long execute(const guest::Call& call) {
  return guest::is_sandboxed() ? guest::dispatch(call) : route_and_execute(call);
}

bool runs_under_guest(const guest::Call& exec) {
  const long* arg = plain_arguments_of(exec);
  return arg != nullptr && sys(SYS_access, arg[0], F_OK) == 0 &&
         starts_guest(guest::pointer<const char>(arg[0]), guest::pointer<char* const>(arg[2]));
}

}  // namespace nearwire::front
