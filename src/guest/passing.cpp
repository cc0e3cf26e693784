#include "guest/passing.hpp"

#include <sys/stat.h>

#include "guest/offers.hpp"
#include "guest/proc.hpp"

namespace nearwire::guest {
namespace {

// Each namespace has its own files under /proc/PID/net, and unlike /proc/PID/ns they are open to every user.
ino_t namespace_mark(long process) {
  struct stat file {};
  return sys(SYS_stat, NumberedPath("/proc/", process, "/net/unix").text(), &file) == 0 ? file.st_ino : 0;
}

bool leads_within_vm(int carrier) {
  ucred peer{};
  if (!get_option(carrier, SOL_SOCKET, SO_PEERCRED, peer) || peer.pid == 0) return false;
  const long self = sys(SYS_getpid);
  if (peer.pid == self || peer.pid == sys(SYS_getppid)) return true;  // the agent also looks among relatives
  const ino_t ours = namespace_mark(self);
  return ours != 0 && ours == namespace_mark(peer.pid);
}

}  // namespace

void bar_if_passed_beyond_vm(int descriptor, int carrier) {
  if (socket_at(descriptor) == nullptr || leads_within_vm(carrier)) return;
  const Locked locked(process_lock);
  if (Socket* socket = socket_at(descriptor)) bar_from_rings(*socket, wire::Reason::kShared);
}

}  // namespace nearwire::guest
