#include "guest/socket/guard.hpp"

#include "guest/link/session.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/upkeep.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "protocol/wire/backstop.h"

namespace nearwire::guest {
namespace {

Atomic<bool> is_relied_on;

bool needs_guard(State state) {
  return state >= State::kRing;
}

// Returns the error.
long ask_hook(long descriptor, int option, const void* value) {
  socklen_t size = 0;
  return -sys(SYS_getsockopt, descriptor, IPPROTO_TCP, option, value, &size);
}

bool hook_says_yes(int option, long value) {
  const long any = open_own(SYS_socket, AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (any < 0) return false;
  const long answer = ask_hook(any, option, pointer<void>(value));
  sys(SYS_close, any);
  return answer == EALREADY;
}

// False if the socket must not open its rings.
bool begin_guard(Socket& socket) {
  socket.guard.store(__builtin_ia32_rdtsc() | 1);
  const long answer = ask_hook(socket.descriptor, BACKSTOP_GUARD, &socket.guard);
  socket.is_surely_guarded = answer == BACKSTOP_GUARDED;
  if (socket.is_surely_guarded) return true;
  if (answer == BACKSTOP_HAS_STRANGER) return false;
  if (answer != BACKSTOP_MAY_HAVE_STRANGER) socket.guard.store(0);
  return !is_relied_on.load();
}

void give_up_rings(Socket& socket) {
  socket.barrier = wire::Reason::kUnseenCall;
  seal_at_once(socket, *socket.slot.load());
}

void make_all_upkeep_due() {
  const Locked locked(process_lock);
  for (Socket& socket : sockets) make_upkeep_due(socket, ticks_now());
}

}  // namespace

void keep_guard(Socket& socket, Event event, State next) {
  if (needs_guard(next) && !needs_guard(socket.state.load())) {
    if (!begin_guard(socket) && next == State::kRing) give_up_rings(socket);
    return;
  }
  if (socket.guard.load() == 0) return;
  // The holders of a socket share one guard, which those that leave must not take from the others.
  const bool leaves = event == Event::kClose || event == Event::kBirth;
  if (needs_guard(next) && !leaves) return;
  if (!leaves) ask_hook(socket.descriptor, BACKSTOP_RELEASE, &socket.guard);
  socket.guard.store(0);
}

void ask_again_for_guard(Socket& socket) {
  if (socket.is(State::kRing) && socket.guard.load() == 0 && !begin_guard(socket)) give_up_rings(socket);
}

bool rely_on_backstop() {
  if (is_relied_on.load()) return true;
  if (in_vfork_child(front::this_thread()) || process_barrier() != wire::Reason::kNone ||
      !hook_says_yes(BACKSTOP_ASK, 0))
    return false;
  const Locked locked(process_lock);
  for (const Socket& socket : sockets) {
    if (needs_guard(socket.state.load()) && !socket.is_surely_guarded) return false;
  }
  is_relied_on.store(true);
  return true;
}

void expect_unseen_calls() {
  if (!may_call_unseen && !in_vfork_child(front::this_thread()))
    may_call_unseen = true, make_all_upkeep_due();
}

// A restore changes the cookie too, but only of a socket whose rings have ended. A close that is seen changes
// the table first.
bool is_surely_closed_unseen(const Socket& socket) {
  const int descriptor = socket.descriptor;
  if (!may_call_unseen || front::this_thread().in_vfork || process_barrier() != wire::Reason::kNone)
    return false;
  uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  const long result = sys(SYS_getsockopt, descriptor, SOL_SOCKET, SO_COOKIE, &cookie, &size);
  channel::Slot* slot = socket.slot.load();
  const bool is_other =
      result == 0 ? cookie != socket.identity.cookie && slot != nullptr && is_running(socket.incoming(*slot))
                  : result == -EBADF || result == -ENOTSOCK;
  return is_other && socket.descriptor_count == 1 && file_at(descriptor) == &socket;
}

bool is_only_reference(int descriptor) {
  return hook_says_yes(BACKSTOP_IS_ALONE, descriptor);
}

}  // namespace nearwire::guest
