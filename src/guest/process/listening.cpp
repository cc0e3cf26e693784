#include "guest/process/listening.hpp"

#include <fcntl.h>

#include "guest/link/session.hpp"
#include "guest/process/opening.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {
namespace {

constexpr int64_t kFirstSleep = 10 * kMillisecond;
constexpr int64_t kNoticeInterval = kSecond;

bool waits_for_ever(Socket& listener) {
  if (listener.holders.may_be_shared()) {
    const InBothTurns turns(listener);
    load_read_options(listener);
  }
  return !listener.in.nonblocking && listener.options.receive_timeout == Deadline::kNever;
}

bool has_free_number() {
  const long spare = open_own(SYS_eventfd2, 0, O_CLOEXEC);
  if (spare >= 0) sys(SYS_close, spare);
  return spare != -EMFILE;
}

// kRestart if another thread has taken the connection.
long accept_in_turn(Socket& listener, Call call) {
  const InTurn turn(listener, listener.in.turn);
  call.arg[0] = descriptor_for(listener, static_cast<int>(call.arg[0]));
  return poll_now(static_cast<int>(call.arg[0]), POLLIN) != 0 ? front::block(call) : kRestart;
}

// kPass if there can be no copy.
long accept_on_copy(Socket& listener, Call call) {
  {
    const Locked locked(process_lock);
    if (listener.has(Fact::kHasProgramsLocks)) return kPass;
    if (listener.acceptors == 0) listener.acceptors_copy = private_copy(listener.descriptor);
    if (listener.acceptors_copy < 0) return kPass;
    ++listener.acceptors;
  }
  call.arg[0] = listener.acceptors_copy;
  const long result = front::block(call);
  const Locked locked(process_lock);
  if (--listener.acceptors == 0) close_private(listener.acceptors_copy);
  return result;
}

// Another thread may close the listener once the call has waited, and the next listener may get its number. A
// turn prevents that, but no call may sleep in one, as this would if another process took the connection.
long accept_after_waiting(Socket& listener, const Call& call) {
  if (*channel::single_threaded != 0) return kPass;
  return listener.holders.may_be_shared() ? accept_on_copy(listener, call) : accept_in_turn(listener, call);
}

}  // namespace

long listen_on(Socket& socket, const Call& call) {
  const long result = make(call);
  if (result != 0) return result;
  load_read_options(socket);
  const Locked process(process_lock);
  advance(socket, Event::kOfferEnds);
  advance(socket, Event::kListen);
  begin_service(socket);
  return result;
}

long accept_attentively(Socket& listener, const Call& call) {
  const int given = static_cast<int>(call.arg[0]);
  const bool waits = may_have_channels() && waits_for_ever(listener);
  for (int64_t timeout = kFirstSleep; waits && may_have_channels(); handle_agent_notices()) {
    const bool is_ready = sleep_in_kernel(descriptor_for(listener, given), POLLIN, timeout);
    if (signal_is_held()) return interrupted(Deadline(Deadline::kNever));
    if (!is_ready) {
      // The kernel takes a number before it waits.
      if (std::exchange(timeout, kNoticeInterval) == kFirstSleep && !has_free_number()) break;
      continue;
    }
    const long result = accept_after_waiting(listener, call);
    if (result == kPass || result == -EMFILE) break;
    if (result != kRestart) return follow_accepted(result, descriptor_for(listener, given));
  }
  // As in the kernel, the call outlives another thread's close.
  for (Call own = call;;) {
    own.arg[0] = descriptor_for(listener, given);
    const long result = accept_socket(own);
    if ((result != -EBADF && result != -ENOTSOCK && result != -EINVAL) ||
        own.arg[0] == descriptor_for(listener, given)) {
      return result;
    }
  }
}

}  // namespace nearwire::guest
