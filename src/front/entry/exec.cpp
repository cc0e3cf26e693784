#include "front/entry/exec.hpp"

#include <fcntl.h>

#include "front/common/route.hpp"
#include "guest/sys/kernel.hpp"

namespace nearwire::front {

// A seccomp filter may kill the process for any call that the program would not have made itself, such as
// those of a Route or of the loader.
long execute(const guest::Call& call) {
  const bool at = call.number == SYS_execveat;
  long result = 0;
  if (!guest::is_sandboxed() && (!at || (static_cast<int>(call.arg[0]) == AT_FDCWD && call.arg[4] == 0))) {
    const long* arg = call.arg + (at ? 1 : 0);
    const Route route(guest::pointer<const char>(arg[0]), guest::pointer<char* const>(arg[2]));
    route.try_loader([&](const char* loader, char* const* environment) {
      return result = guest::dispatch(guest::call_of(SYS_execve, loader, arg[1], environment));
    });
  }
  return result == guest::kRestart ? result : guest::dispatch(call);
}

}  // namespace nearwire::front
