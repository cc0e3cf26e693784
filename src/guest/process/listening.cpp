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
  const GuestTakesNumbers taking;
  const long spare = sys(SYS_eventfd2, 0, O_CLOEXEC);
  if (spare >= 0) sys(SYS_close, spare);
  return spare != -EMFILE;
}

// Another thread may close the listener once the call has waited, and the next listener may get its number. A
// turn would prevent that, but the call may sleep. kPass if there can be no copy.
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
    const long result = *channel::single_threaded == 0 ? accept_on_copy(listener, call) : kPass;
    if (result == kPass || result == -EMFILE) break;
    return follow_accepted(result, descriptor_for(listener, given));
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
