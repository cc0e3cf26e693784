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

bool may_block(const Call& call) {
  const bool takes_file_flags = call.number == SYS_preadv2 || call.number == SYS_pwritev2;
  return (flags_of(call) & MSG_DONTWAIT) == 0 && !(takes_file_flags && (call.arg[5] & RWF_NOWAIT) != 0) &&
         (sys(SYS_fcntl, call.arg[0], F_GETFL) & O_NONBLOCK) == 0;
}

// The same call, for the bytes after those that are done.
class Rest {
 public:
  // False if there are none.
  bool prepare(const Call& whole, size_t done) {
    call = whole;
    if (call.number == SYS_sendfile) return (call.arg[3] -= word(done)) > 0;
    if (call.number == SYS_writev || call.number == SYS_pwritev2) {
      call.arg[1] = word(+segments_);
      return (call.arg[2] = word(keep_rest(pointer<iovec>(whole.arg[1]), whole.arg[2], done))) != 0;
    }
    if (call.number == SYS_sendmsg || call.number == SYS_recvmsg) {
      msghdr given{};
      copy_from_outside(&given, pointer<void>(whole.arg[1]), sizeof given);
      message_ = {nullptr, 0, segments_, keep_rest(given.msg_iov, given.msg_iovlen, done), nullptr, 0, 0};
      call.arg[1] = word(&message_);
      return message_.msg_iovlen != 0;
    }
    call.arg[1] += word(done);
    return (call.arg[2] -= word(done)) > 0;
  }

  Call call;

 private:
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
  return Deadline(timeout, std::max(thread.wait_began, thread.direct_wait_began)).remaining();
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

// It waits until the socket is ready. A call that moved no byte would take an error that belongs to the next.
long finish_on_socket(const Call& call, long done, const Thread& thread) {
  const bool writes = is_write(call.number);
  if (!may_block(call)) return done > 0 ? done : kRestart;
  Rest rest;
  if (done > 0 && (!(writes || (flags_of(call) & MSG_WAITALL) != 0) || !rest.prepare(call, done)))
    return done;
  timeval option{};
  pollfd entry{static_cast<int>(call.arg[0]), static_cast<short>(writes ? POLLOUT : POLLIN), 0};
  get_option(entry.fd, SOL_SOCKET, writes ? SO_SNDTIMEO : SO_RCVTIMEO, option);
  const int64_t timeout = Deadline::duration(option.tv_sec, option.tv_usec * kMicrosecond);
  if ((done == 0 && timeout == 0) || (flags_of(call) & MSG_PEEK) != 0) return kRestart;
  // After a stop the kernel would make a ppoll again, under the filter. A poll goes on by restart_syscall.
  const long ready =
      sleep_in(call_of(SYS_poll, &entry, 1, timeout == 0 ? -1 : to_milliseconds(left_of(timeout, thread))));
  if (done == 0) return ready == 0 ? -EAGAIN : ready == -EINTR ? ready : kRestart;
  const bool has_failed = (entry.revents & POLLHUP) != 0 && (writes || (entry.revents & POLLERR) != 0);
  return ready <= 0 || has_failed ? done : done + std::max(sleep_in(rest.call), 0L);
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
  if (call.number == SYS_splice || call.number == SYS_recvmmsg || call.number == SYS_sendmmsg) return true;
  int low_mark = 1;
  return is_read(call.number) &&
         get_option(static_cast<int>(call.arg[0]), SOL_SOCKET, SO_RCVLOWAT, low_mark) && low_mark > 1;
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
  return finish_on_socket(call, was_cut ? 0 : result, thread);
}

}  // namespace nearwire::guest
