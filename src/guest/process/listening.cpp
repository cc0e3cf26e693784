#include "guest/process/listening.hpp"

#include "guest/link/session.hpp"
#include "guest/process/opening.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/offers.hpp"

namespace nearwire::guest {
namespace {

constexpr int64_t kNoticeInterval = kSecond;

bool waits_for_ever(Socket& listener) {
  if (listener.holders.may_be_shared()) {
    const InBothTurns turns(listener);
    load_read_options(listener);
  }
  return !listener.in.nonblocking && listener.options.receive_timeout == Deadline::kNever;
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
  for (bool ready = !may_have_channels() || !waits_for_ever(listener); !ready && may_have_channels();
       handle_agent_notices()) {
    ready = sleep_in_kernel(descriptor_for(listener, given), POLLIN, kNoticeInterval);
    if (signal_is_held()) return interrupted(Deadline(Deadline::kNever));
  }
  // As in the kernel, the call outlives another thread's close.
  for (Call own = call;;) {
    own.arg[0] = descriptor_for(listener, given);
    const long result = accept_socket(own);
    if (result != -EBADF || own.arg[0] == descriptor_for(listener, given)) return result;
  }
}

}  // namespace nearwire::guest
