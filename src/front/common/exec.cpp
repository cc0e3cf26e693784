#include <fcntl.h>

#include "front/common/route.hpp"
#include "guest/link/session.hpp"
#include "guest/sys/kernel.hpp"

namespace nearwire::raw {

bool sandboxed() {
  return guest::process_barrier() == wire::Reason::kSeccomp;
}

long dispatch_exec(const guest::Call& call) {
  const bool at = call.number == SYS_execveat;
  if (!sandboxed() && (!at || (static_cast<int>(call.arg[0]) == AT_FDCWD && call.arg[4] == 0))) {
    const long* arg = call.arg + (at ? 1 : 0);
    const Route route(guest::pointer<const char>(arg[0]), guest::pointer<char* const>(arg[2]));
    route.try_loader([arg](const char* loader, char* const* environment) {
      return guest::dispatch(guest::call_of(SYS_execve, loader, arg[1], environment));
    });
  }
  return guest::dispatch(call);
}

}  // namespace nearwire::raw
