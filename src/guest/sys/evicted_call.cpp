#include "guest/sys/evicted_call.hpp"

#include <fcntl.h>
#include <sys/uio.h>

#include <span>

#include "guest/sys/deadline.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/table.hpp"

namespace nearwire::guest {
namespace {

long flags_of(const Call& call) {
  if (call.number == SYS_recvmsg || call.number == SYS_sendmsg) return call.arg[2];
  return call.number == SYS_recvfrom || call.number == SYS_sendto ? call.arg[3] : 0;
}

bool is_read(long number) {
  return number == SYS_read || number == SYS_readv || number == SYS_preadv2 || number == SYS_recvfrom ||
         number == SYS_recvmsg;
}

bool is_write(long number) {
  return number == SYS_write || number == SYS_writev || number == SYS_pwritev2 || number == SYS_sendto ||
         number == SYS_sendmsg || number == SYS_sendfile;
}

bool moves_all(const Call& call) {
  return is_write(call.number) || (flags_of(call) & MSG_WAITALL) != 0;
}

bool may_block(const Call& call) {
  const bool takes_file_flags = call.number == SYS_preadv2 || call.number == SYS_pwritev2;
  return (flags_of(call) & MSG_DONTWAIT) == 0 && !(takes_file_flags && (call.arg[5] & RWF_NOWAIT) != 0) &&
         (sys(SYS_fcntl, call.arg[0], F_GETFL) & O_NONBLOCK) == 0;
}

// One call for the bytes after those that are done. The kernel may make it again under the filter, so it has
// the program's own number, unless that would raise SIGPIPE: that is for a call that has sent nothing.
class Rest {
 public:
  // False if there are none.
  bool prepare(const Call& whole, size_t done) {
    call = whole;
    if (whole.number == SYS_sendfile) return (call.arg[3] -= word(done)) > 0;
    iovec only{pointer<void>(whole.arg[1]), static_cast<size_t>(whole.arg[2])};
    msghdr given{nullptr, 0, &only, 1, nullptr, 0, 0};
    if (whole.number == SYS_writev || whole.number == SYS_pwritev2) {
      given.msg_iov = pointer<iovec>(whole.arg[1]);
      given.msg_iovlen = static_cast<uint32_t>(whole.arg[2]);
    } else if ((whole.number == SYS_sendmsg || whole.number == SYS_recvmsg) &&
               !copy_from_outside(&given, pointer<void>(whole.arg[1]), sizeof given)) {
      return false;
    }
    message_ = {nullptr, 0, segments_, keep_rest(given.msg_iov, given.msg_iovlen, done), nullptr, 0, 0};
    if (message_.msg_iovlen == 0) return false;
    call = for_segments(whole);
    return true;
  }

  Call call;

 private:
  [[nodiscard]] Call for_segments(const Call& whole) const {
    const long number = whole.number;
    const long flags = flags_of(whole) | (is_write(number) ? MSG_NOSIGNAL : 0);
    const iovec& first = segments_[0];
    if (number == SYS_recvfrom || number == SYS_sendto)
      return call_of(number, whole.arg[0], first.iov_base, first.iov_len, flags);
    if (number == SYS_recvmsg || number == SYS_sendmsg || !is_ignored(SIGPIPE))
      return call_of(is_write(number) ? SYS_sendmsg : SYS_recvmsg, whole.arg[0], &message_, flags);
    Call own = whole;
    own.arg[1] = number == SYS_write ? word(first.iov_base) : word(&first);
    if (number == SYS_write) own.arg[2] = word(first.iov_len);
    return own;
  }

  // Returns how many segments there are, or 0 if all are done.
  size_t keep_rest(const iovec* given, size_t count, size_t done) {
    if (count > std::size(segments_) || !copy_from_outside(segments_, given, count * sizeof *given)) return 0;
    size_t left = 0;
    for (iovec& segment : std::span(segments_, count)) {
      const size_t skipped = std::min(segment.iov_len, done);
      segment = {static_cast<char*>(segment.iov_base) + skipped, segment.iov_len - skipped};
      done -= skipped;
      left += segment.iov_len;
    }
    return left != 0 ? count : 0;
  }

  msghdr message_;
  iovec segments_[UIO_MAXIOV];
};

int64_t left_of(int64_t timeout, const Thread& thread) {
  return Deadline(timeout, std::max(thread.wait_began, start_of_direct_wait(thread))).remaining();
}

long sleep_in(const Call& call) {
  const long result = front::block(call);
  return result == kRestart ? -EINTR : result;
}

// For poll and epoll's waits, whose timeout is this argument. The other waits have updated their own.
long wait_out(Call call, int argument, const Thread& thread) {
  const bool is_exact = call.number == SYS_epoll_pwait2;
  int64_t timeout = Deadline::milliseconds(call.arg[argument]);
  if (is_exact) {
    const CatchingFaults catching(front::this_thread());
    timeout = read_timeout(pointer<timespec>(call.arg[argument]));
  }
  if (timeout < 0 || timeout == Deadline::kNever) return kRestart;
  const int64_t left = left_of(timeout, thread);
  TimeLimit limit(left);
  call.arg[argument] = is_exact ? word(limit.argument()) : to_milliseconds(left);
  return sleep_in(call);
}

// The rest begins at once: before the filter goes in, and while the descriptor is still the socket's. If it
// takes the socket's error, no later call can report that.
long finish_on_socket(const Call& call, long done) {
  if (done == 0 || (flags_of(call) & MSG_PEEK) != 0) return kRestart;
  Rest rest;
  if (!moves_all(call) || !may_block(call) || !rest.prepare(call, done)) return done;
  const long more = sleep_in(rest.call);
  if (more >= 0) return done + more;
  return more == -EINTR || more == -EAGAIN || more == -EPIPE || more == -EFAULT ? done : more;
}

}  // namespace

// Other kinds of socket, and urgent or lent bytes, would show where a call was cut.
Use use_of(const Call& call) {
  switch (call.number) {
    case SYS_recvfrom:
    case SYS_recvmsg:
      if ((flags_of(call) & MSG_WAITALL) == 0) return Use::kWaits;
      [[fallthrough]];
    case SYS_write:
    case SYS_writev:
    case SYS_pwritev2:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendfile:
    case SYS_recvmmsg:
    case SYS_sendmmsg:
      return is_a(File::Kind::kSocket, call.arg[0]) && (flags_of(call) & (MSG_OOB | MSG_ZEROCOPY)) == 0
                 ? Use::kWaits
                 : Use::kWrites;
    case SYS_read:
    case SYS_readv:
    case SYS_preadv2:
    case SYS_splice:
    case SYS_accept:
    case SYS_accept4:
    case SYS_poll:
    case SYS_ppoll:
    case SYS_select:
    case SYS_pselect6:
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
    case SYS_epoll_pwait2:
      return Use::kWaits;
    default:
      return Use::kWrites;
  }
}

bool may_show_cut(const Call& call) {
  if (moves_all(call) || call.number == SYS_splice || call.number == SYS_recvmmsg ||
      call.number == SYS_sendmmsg)
    return true;
  if (!is_read(call.number) && call.number != SYS_accept && call.number != SYS_accept4) return false;
  int low_mark = 1;
  timeval timeout{};
  get_option(static_cast<int>(call.arg[0]), SOL_SOCKET, SO_RCVLOWAT, low_mark);
  get_option(static_cast<int>(call.arg[0]), SOL_SOCKET, SO_RCVTIMEO, timeout);
  return low_mark > 1 || timeout.tv_sec != 0 || timeout.tv_usec != 0;
}

long finish_evicted_call(const Call& call, long result, Thread& thread) {
  thread.note.use = Use::kWrites;
  const bool was_cut = result == -EINTR || result == kRestart;
  if (uint64_t held = Evicting::kHeld;
      (!was_cut && result <= 0) ||
      !__atomic_compare_exchange_n(&thread.held, &held, 0, false, __ATOMIC_RELAXED, __ATOMIC_RELAXED))
    return result;
  switch (call.number) {
    case SYS_poll:
      return was_cut ? wait_out(call, 2, thread) : result;
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
    case SYS_epoll_pwait2:
      return was_cut ? wait_out(call, 3, thread) : result;
    case SYS_accept:
    case SYS_accept4:
      break;
    default:
      if (!is_read(call.number) && !is_write(call.number)) return was_cut ? kRestart : result;
  }
  return finish_on_socket(call, was_cut ? 0 : result);
}

}  // namespace nearwire::guest
