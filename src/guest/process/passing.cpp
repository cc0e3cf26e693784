#include "guest/process/passing.hpp"

#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>

#include "guest/process/files.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/proc.hpp"
#include "guest/sys/signals.hpp"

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

// The agent looks for a socket's other holders in its VM alone. So a socket that is passed over `carrier`, a
// Unix socket, stays on TCP unless the process at the other end is known to be in this network namespace.
void bar_if_passed_beyond_vm(int descriptor, int carrier) {
  if (socket_at(descriptor) == nullptr || leads_within_vm(carrier)) return;
  const Locked locked(process_lock);
  if (Socket* socket = socket_at(descriptor)) bar_from_rings(*socket, wire::Reason::kShared);
}

// Calls `visit` with each descriptor that a message passes.
template <typename Visit>
void for_each_passed(const msghdr* programs, Visit&& visit) {
  msghdr message{};
  cmsghdr header{};
  if (!copy(&message, programs, sizeof message)) return;
  const auto* control = static_cast<const char*>(message.msg_control);
  for (size_t at = 0; at + sizeof header <= message.msg_controllen; at += CMSG_ALIGN(header.cmsg_len)) {
    if (!copy(&header, control + at, sizeof header) || header.cmsg_len < sizeof header ||
        header.cmsg_len > message.msg_controllen - at) {
      return;
    }
    if (header.cmsg_level != SOL_SOCKET || header.cmsg_type != SCM_RIGHTS) continue;
    int descriptor = -1;
    for (size_t offset = CMSG_LEN(0); offset + sizeof descriptor <= header.cmsg_len;
         offset += sizeof descriptor) {
      if (copy(&descriptor, control + at + offset, sizeof descriptor)) visit(descriptor);
    }
  }
}

// Message `index` of a call that has one message or an array of them.
const msghdr* message_of(const Call& call, long index) {
  return &pointer<mmsghdr>(call.arg[1])[index].msg_hdr;
}

}  // namespace

long send_rights(const Call& call) {
  const long count =
      call.number == SYS_sendmsg ? 1 : std::min<long>(static_cast<uint32_t>(call.arg[2]), UIO_MAXIOV);
  for (long index = 0; index < count; ++index) {
    for_each_passed(message_of(call, index), [&](int descriptor) {
      prepare_to_pass(descriptor);
      bar_if_passed_beyond_vm(descriptor, static_cast<int>(call.arg[0]));
    });
  }
  return kPass;
}

long receive_rights(const Call& call) {
  const long result = front::block(call);
  for (long index = 0; result >= 0 && index < (call.number == SYS_recvmsg ? 1 : result); ++index) {
    for_each_passed(message_of(call, index), [&](int descriptor) {
      const Inside held;
      adopt(descriptor);
      bar_if_passed_beyond_vm(descriptor, static_cast<int>(call.arg[0]));
    });
  }
  return result;
}

}  // namespace nearwire::guest
