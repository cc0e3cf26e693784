// Reading, writing and waiting.
#include <signal.h>  // NOLINT(modernize-deprecated-headers): for POSIX's names
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/uio.h>

#include "front/libc/hook.hpp"

extern "C" [[noreturn]] void __chk_fail();

namespace {

constexpr size_t kMaskBytes = 8;  // of a signal set, to the kernel

// The kernel writes the time left into a timeout, and libc hides that.
timespec* own_copy(const timespec* timeout, timespec& space) {
  if (timeout == nullptr) return nullptr;
  space = *timeout;
  return &space;
}

}  // namespace

NEARWIRE_HOOK(ssize_t, read, (int fd, void* bytes, size_t count)) {
  NEARWIRE_FORWARD(cancellable, read, (fd, bytes, count), SYS_read, fd, bytes, count);
}

NEARWIRE_HOOK(ssize_t, readv, (int fd, const iovec* segments, int count)) {
  NEARWIRE_FORWARD(cancellable, readv, (fd, segments, count), SYS_readv, fd, segments, count);
}

NEARWIRE_HOOK(ssize_t, preadv2, (int fd, const iovec* segments, int count, off_t offset, int flags)) {
  NEARWIRE_FORWARD(cancellable, preadv2, (fd, segments, count, offset, flags), SYS_preadv2, fd, segments,
                   count, offset, 0, flags);
}

NEARWIRE_HOOK(ssize_t, recv, (int fd, void* bytes, size_t count, int flags)) {
  NEARWIRE_FORWARD(cancellable, recv, (fd, bytes, count, flags), SYS_recvfrom, fd, bytes, count, flags);
}

NEARWIRE_HOOK(ssize_t, recvfrom,
              (int fd, void* bytes, size_t count, int flags, sockaddr* from, socklen_t* length)) {
  NEARWIRE_FORWARD(cancellable, recvfrom, (fd, bytes, count, flags, from, length), SYS_recvfrom, fd, bytes,
                   count, flags, from, length);
}

NEARWIRE_HOOK(ssize_t, recvmsg, (int fd, msghdr* message, int flags)) {
  NEARWIRE_FORWARD(cancellable, recvmsg, (fd, message, flags), SYS_recvmsg, fd, message, flags);
}

NEARWIRE_HOOK(int, recvmmsg, (int fd, mmsghdr* messages, unsigned count, int flags, timespec* timeout)) {
  NEARWIRE_FORWARD(cancellable, recvmmsg, (fd, messages, count, flags, timeout), SYS_recvmmsg, fd, messages,
                   count, flags, timeout);
}

NEARWIRE_HOOK(ssize_t, write, (int fd, const void* bytes, size_t count)) {
  NEARWIRE_FORWARD(cancellable, write, (fd, bytes, count), SYS_write, fd, bytes, count);
}

NEARWIRE_HOOK(ssize_t, writev, (int fd, const iovec* segments, int count)) {
  NEARWIRE_FORWARD(cancellable, writev, (fd, segments, count), SYS_writev, fd, segments, count);
}

NEARWIRE_HOOK(ssize_t, pwritev2, (int fd, const iovec* segments, int count, off_t offset, int flags)) {
  NEARWIRE_FORWARD(cancellable, pwritev2, (fd, segments, count, offset, flags), SYS_pwritev2, fd, segments,
                   count, offset, 0, flags);
}

NEARWIRE_HOOK(ssize_t, send, (int fd, const void* bytes, size_t count, int flags)) {
  NEARWIRE_FORWARD(cancellable, send, (fd, bytes, count, flags), SYS_sendto, fd, bytes, count, flags);
}

NEARWIRE_HOOK(ssize_t, sendto,
              (int fd, const void* bytes, size_t count, int flags, const sockaddr* to, socklen_t length)) {
  NEARWIRE_FORWARD(cancellable, sendto, (fd, bytes, count, flags, to, length), SYS_sendto, fd, bytes, count,
                   flags, to, length);
}

NEARWIRE_HOOK(ssize_t, sendmsg, (int fd, const msghdr* message, int flags)) {
  NEARWIRE_FORWARD(cancellable, sendmsg, (fd, message, flags), SYS_sendmsg, fd, message, flags);
}

NEARWIRE_HOOK(int, sendmmsg, (int fd, mmsghdr* messages, unsigned count, int flags)) {
  NEARWIRE_FORWARD(cancellable, sendmmsg, (fd, messages, count, flags), SYS_sendmmsg, fd, messages, count,
                   flags);
}

NEARWIRE_HOOK(ssize_t, sendfile, (int to, int from, off_t* offset, size_t count)) {
  NEARWIRE_FORWARD(plain, sendfile, (to, from, offset, count), SYS_sendfile, to, from, offset, count);
}

NEARWIRE_HOOK(ssize_t, splice,
              (int from, off_t* from_at, int to, off_t* to_at, size_t count, unsigned flags)) {
  NEARWIRE_FORWARD(cancellable, splice, (from, from_at, to, to_at, count, flags), SYS_splice, from, from_at,
                   to, to_at, count, flags);
}

NEARWIRE_HOOK(int, poll, (pollfd * entries, nfds_t count, int timeout)) {
  NEARWIRE_FORWARD(cancellable, poll, (entries, count, timeout), SYS_poll, entries, count, timeout);
}

NEARWIRE_HOOK(int, ppoll, (pollfd * entries, nfds_t count, const timespec* timeout, const sigset_t* mask)) {
  timespec space{};
  NEARWIRE_FORWARD(cancellable, ppoll, (entries, count, timeout, mask), SYS_ppoll, entries, count,
                   own_copy(timeout, space), mask, kMaskBytes);
}

NEARWIRE_HOOK(int, select, (int limit, fd_set* in, fd_set* out, fd_set* urgent, timeval* timeout)) {
  NEARWIRE_FORWARD(cancellable, select, (limit, in, out, urgent, timeout), SYS_select, limit, in, out, urgent,
                   timeout);
}

NEARWIRE_HOOK(int, pselect,
              (int limit, fd_set* in, fd_set* out, fd_set* urgent, const timespec* timeout,
               const sigset_t* mask)) {
  timespec space{};
  const struct {
    const sigset_t* mask;
    size_t bytes;
  } sized{mask, kMaskBytes};
  NEARWIRE_FORWARD(cancellable, pselect, (limit, in, out, urgent, timeout, mask), SYS_pselect6, limit, in,
                   out, urgent, own_copy(timeout, space), &sized);
}

NEARWIRE_HOOK(int, epoll_ctl, (int set, int operation, int fd, epoll_event* event)) {
  NEARWIRE_FORWARD(plain, epoll_ctl, (set, operation, fd, event), SYS_epoll_ctl, set, operation, fd, event);
}

NEARWIRE_HOOK(int, epoll_wait, (int set, epoll_event* events, int capacity, int timeout)) {
  NEARWIRE_FORWARD(cancellable, epoll_wait, (set, events, capacity, timeout), SYS_epoll_wait, set, events,
                   capacity, timeout);
}

NEARWIRE_HOOK(int, epoll_pwait,
              (int set, epoll_event* events, int capacity, int timeout, const sigset_t* mask)) {
  NEARWIRE_FORWARD(cancellable, epoll_pwait, (set, events, capacity, timeout, mask), SYS_epoll_pwait, set,
                   events, capacity, timeout, mask, kMaskBytes);
}

NEARWIRE_HOOK(int, epoll_pwait2,
              (int set, epoll_event* events, int capacity, const timespec* timeout, const sigset_t* mask)) {
  NEARWIRE_FORWARD(cancellable, epoll_pwait2, (set, events, capacity, timeout, mask), SYS_epoll_pwait2, set,
                   events, capacity, timeout, mask, kMaskBytes);
}

// What _FORTIFY_SOURCE calls instead.

NEARWIRE_HOOK(ssize_t, __read_chk, (int fd, void* bytes, size_t count, size_t room)) {
  if (count > room) __chk_fail();
  return hook_read(fd, bytes, count);
}

NEARWIRE_HOOK(ssize_t, __recv_chk, (int fd, void* bytes, size_t count, size_t room, int flags)) {
  if (count > room) __chk_fail();
  return hook_recv(fd, bytes, count, flags);
}

NEARWIRE_HOOK(ssize_t, __recvfrom_chk,
              (int fd, void* bytes, size_t count, size_t room, int flags, sockaddr* from,
               socklen_t* length)) {
  if (count > room) __chk_fail();
  return hook_recvfrom(fd, bytes, count, flags, from, length);
}

NEARWIRE_HOOK(int, __poll_chk, (pollfd * entries, nfds_t count, int timeout, size_t room)) {
  if (count > room / sizeof *entries) __chk_fail();
  return hook_poll(entries, count, timeout);
}

NEARWIRE_HOOK(int, __ppoll_chk,
              (pollfd * entries, nfds_t count, const timespec* timeout, const sigset_t* mask, size_t room)) {
  if (count > room / sizeof *entries) __chk_fail();
  return hook_ppoll(entries, count, timeout, mask);
}

NEARWIRE_ALIAS(preadv64v2, preadv2);
NEARWIRE_ALIAS(pwritev64v2, pwritev2);
NEARWIRE_ALIAS(sendfile64, sendfile);
NEARWIRE_ALIAS(__read, read);
NEARWIRE_ALIAS(__write, write);
NEARWIRE_ALIAS(__send, send);
NEARWIRE_ALIAS(__poll, poll);
NEARWIRE_ALIAS(__select, select);
