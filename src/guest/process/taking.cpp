#include "guest/process/taking.hpp"

#include <linux/kcmp.h>

#include "guest/link/dialing.hpp"
#include "guest/process/following.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/passing.hpp"
#include "guest/process/pinning.hpp"
#include "guest/socket/resetting.hpp"
#include "guest/sys/marks.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::guest {
namespace {

// A holder whose marks are refused shows a run only by its reset on close, which may be the program's own.
void end_unmarked_run(int descriptor) {
  const wire::RecallSocket request{.cookie = cookie_of(descriptor)};
  if (!tell_agent_without_session(&request, sizeof request)) return;
  for (Patience patience; resets_on_close(descriptor) && patience.nap();) {
  }
}

// A holder marks the socket before it looks for takers, and this does the two the other way round.
bool end_holders_rings(Socket& socket) {
  if (set_lasting_mark(socket.descriptor, wire::kOutsideMark) &&
      find_mark(socket.descriptor, wire::kRingsMark))
    return end_other_holders_rings(socket);
  end_unmarked_run(socket.descriptor);
  return true;
}

}  // namespace

long take_descriptor(const Call& call) {
  const long result = make_descriptors(call, make);
  if (result < 0) return result;
  const auto descriptor = static_cast<int>(result);
  const auto original = static_cast<int>(call.arg[1]);
  const long self = sys(SYS_getpid);
  if (is_a(File::Kind::kEpoll, original) && sys(SYS_kcmp, self, self, KCMP_FILE, original, descriptor) == 0) {
    give_set_to_kernel(original);
    pay_hand_overs();
  }
  // This process may hold the socket already, and then it has all that it needs.
  if (adopt_duplicate(descriptor)) return descriptor;
  Socket* socket = adopt_socket(descriptor);
  if (socket == nullptr) examine_foreign_file(descriptor);
  if (socket == nullptr || socket->is(State::kListening)) return descriptor;
  if (end_holders_rings(*socket)) return learn_of_relatives_error(*socket), descriptor;
  {
    const Locked locked(process_lock);
    unfollow(descriptor, true);
  }
  sys(SYS_close, descriptor);
  return -EBUSY;
}

}  // namespace nearwire::guest
