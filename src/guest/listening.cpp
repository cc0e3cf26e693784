#include "guest/listening.hpp"

#include <fcntl.h>
#include <sys/time.h>

#include "guest/session.hpp"
#include "guest/waiting.hpp"

namespace nearwire::guest {
namespace {

constexpr int64_t kNoticeInterval = kSecond;

bool waits_for_ever(int listener) {
  timeval timeout{};
  return (sys(SYS_fcntl, listener, F_GETFL) & O_NONBLOCK) == 0 &&
         get_option(listener, SOL_SOCKET, SO_RCVTIMEO, timeout) && timeout.tv_sec == 0 &&
         timeout.tv_usec == 0;
}

}  // namespace

long listen_on(Socket& socket, const Call& call) {
  const long result = make(call);
  const Locked locked(process_lock);
  socket.listening |= result == 0;
  fill_record(socket);
  return result;
}

long await_connection(Socket& listener, const Call& call) {
  const int descriptor = static_cast<int>(call.arg[0]);
  if (!listener.listening || !may_have_channels() || !waits_for_ever(descriptor)) return 0;
  for (bool ready = false; !ready && may_have_channels(); attend()) {
    ready = sleep_in_kernel(descriptor, POLLIN, kNoticeInterval);
    if (signal_is_held()) return interrupted(Deadline(Deadline::kNever));
    if (file_at(descriptor) != &listener) return -EBADF;  // closed by another thread, and perhaps reused
  }
  return 0;
}

}  // namespace nearwire::guest
