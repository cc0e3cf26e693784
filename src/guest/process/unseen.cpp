#include "guest/process/unseen.hpp"

#include <fcntl.h>

#include <algorithm>
#include <array>

#include "guest/link/session.hpp"
#include "guest/process/following.hpp"
#include "guest/process/opening.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/resetting.hpp"

namespace nearwire::guest {
namespace {

std::array<int, 2> descriptors_of(const Call& call) {
  if (call.number == SYS_execve || call.number == SYS_execveat) return {-1, -1};
  const int second = call.number == SYS_sendfile ? 1 : call.number == SYS_splice ? 2 : 0;
  return {static_cast<int>(call.arg[0]), static_cast<int>(call.arg[second])};
}

}  // namespace

void before_unseen_call(const Call& call) {
  if (in_vfork_child(front::this_thread())) return;
  for (const int descriptor : descriptors_of(call)) {
    // The descriptor may have been made unseen too.
    if (file_at(descriptor) == nullptr && cookie_of(descriptor) != 0) adopt_duplicate(descriptor);
    const Locked locked(process_lock);
    if (Socket* socket = socket_at(descriptor); socket != nullptr && socket->is(State::kRing))
      bar_from_rings(*socket, wire::Reason::kUnseenCall);
  }
}

bool would_skip_bytes(const Call& call) {
  return std::ranges::any_of(descriptors_of(call), [](int descriptor) {
    const Socket* socket = socket_at(descriptor);
    return socket != nullptr &&
           (!is_kernels_alone(*socket) || socket->holders.is_idle() || due_after_fork != nullptr);
  });
}

void spoil_sockets_of_unseen_child() {
  constexpr int kUsualNumbers = 1024;  // the child may have made copies
  for (int descriptor = 0; descriptor < std::max(descriptor_limit(), kUsualNumbers); ++descriptor) {
    const uint64_t cookie = sys(SYS_fcntl, descriptor, F_GETFD) == 0 ? cookie_of(descriptor) : 0;
    if (cookie == 0) continue;
    for (const Socket& socket : sockets) {
      if (socket.identity.cookie == cookie && socket.out.has_run) spoil(descriptor);
    }
  }
}

}  // namespace nearwire::guest
