// Making, copying, changing and closing descriptors, and the parts of libc that do their own I/O.
#include <aio.h>
#include <sys/ioctl.h>

#include <climits>
#include <cstdarg>
#include <cstdio>

#include "front/libc/hook.hpp"

using nearwire::guest::keep_on_tcp;
using nearwire::wire::Reason;

NEARWIRE_HOOK(int, socket, (int domain, int type, int protocol)) {
  NEARWIRE_FORWARD(plain, socket, (domain, type, protocol), SYS_socket, domain, type, protocol);
}

NEARWIRE_HOOK(int, listen, (int fd, int backlog)) {
  NEARWIRE_FORWARD(plain, listen, (fd, backlog), SYS_listen, fd, backlog);
}

NEARWIRE_HOOK(int, accept, (int fd, sockaddr* from, socklen_t* length)) {
  NEARWIRE_FORWARD(cancellable, accept, (fd, from, length), SYS_accept, fd, from, length);
}

NEARWIRE_HOOK(int, accept4, (int fd, sockaddr* from, socklen_t* length, int flags)) {
  NEARWIRE_FORWARD(cancellable, accept4, (fd, from, length, flags), SYS_accept4, fd, from, length, flags);
}

NEARWIRE_HOOK(int, connect, (int fd, const sockaddr* to, socklen_t length)) {
  NEARWIRE_FORWARD(cancellable, connect, (fd, to, length), SYS_connect, fd, to, length);
}

NEARWIRE_HOOK(int, shutdown, (int fd, int how)) {
  NEARWIRE_FORWARD(plain, shutdown, (fd, how), SYS_shutdown, fd, how);
}

NEARWIRE_HOOK(int, epoll_create, (int size)) {
  NEARWIRE_FORWARD(plain, epoll_create, (size), SYS_epoll_create, size);
}

NEARWIRE_HOOK(int, epoll_create1, (int flags)) {
  NEARWIRE_FORWARD(plain, epoll_create1, (flags), SYS_epoll_create1, flags);
}

NEARWIRE_HOOK(int, setsockopt, (int fd, int level, int name, const void* value, socklen_t length)) {
  NEARWIRE_FORWARD(plain, setsockopt, (fd, level, name, value, length), SYS_setsockopt, fd, level, name,
                   value, length);
}

NEARWIRE_HOOK(int, getsockopt, (int fd, int level, int name, void* value, socklen_t* length)) {
  NEARWIRE_FORWARD(plain, getsockopt, (fd, level, name, value, length), SYS_getsockopt, fd, level, name,
                   value, length);
}

NEARWIRE_HOOK(int, getsockname, (int fd, sockaddr* name, socklen_t* length)) {
  NEARWIRE_FORWARD(plain, getsockname, (fd, name, length), SYS_getsockname, fd, name, length);
}

// On x86-64 a variadic integer or pointer travels exactly as a named one does.
NEARWIRE_HOOK(int, ioctl, (int fd, unsigned long request, long argument)) {
  NEARWIRE_FORWARD(plain, ioctl, (fd, request, argument), SYS_ioctl, fd, request, argument);
}

NEARWIRE_HOOK(int, fcntl, (int fd, int command, long argument)) {
  NEARWIRE_FORWARD(plain, fcntl, (fd, command, argument), SYS_fcntl, fd, command, argument);
}

NEARWIRE_HOOK(int, sockatmark, (int fd)) {
  int at_mark = 0;
  return hook_ioctl(fd, SIOCATMARK, nearwire::guest::word(&at_mark)) < 0 ? -1 : at_mark;
}

NEARWIRE_HOOK(int, dup, (int fd)) {
  NEARWIRE_FORWARD(plain, dup, (fd), SYS_dup, fd);
}

NEARWIRE_HOOK(int, dup2, (int from, int onto)) {
  NEARWIRE_FORWARD(plain, dup2, (from, onto), SYS_dup2, from, onto);
}

NEARWIRE_HOOK(int, dup3, (int from, int onto, int flags)) {
  NEARWIRE_FORWARD(plain, dup3, (from, onto, flags), SYS_dup3, from, onto, flags);
}

NEARWIRE_HOOK(int, close, (int fd)) {
  NEARWIRE_FORWARD(cancellable, close, (fd), SYS_close, fd);
}

NEARWIRE_HOOK(int, close_range, (unsigned first, unsigned last, int flags)) {
  NEARWIRE_FORWARD(plain, close_range, (first, last, flags), SYS_close_range, first, last, flags);
}

NEARWIRE_HOOK(int, pidfd_getfd, (int process, int fd, unsigned flags)) {
  NEARWIRE_FORWARD(plain, pidfd_getfd, (process, fd, flags), SYS_pidfd_getfd, process, fd, flags);
}

NEARWIRE_HOOK(void, closefrom, (int first)) {
  if (hook_close_range(first < 0 ? 0 : first, UINT_MAX, 0) != 0) NEARWIRE_NEXT(closefrom)(first);
}

NEARWIRE_HOOK(FILE*, fdopen, (int fd, const char* mode)) {
  nearwire::guest::give_away(fd, Reason::kStdio);
  return NEARWIRE_NEXT(fdopen)(fd, mode);
}

NEARWIRE_HOOK(int, __vdprintf_chk, (int fd, int checks, const char* format, va_list arguments)) {
  keep_on_tcp(fd, Reason::kStdio);
  return NEARWIRE_NEXT(__vdprintf_chk)(fd, checks, format, arguments);
}

NEARWIRE_HOOK(int, vdprintf, (int fd, const char* format, va_list arguments)) {
  return hook___vdprintf_chk(fd, 0, format, arguments);
}

NEARWIRE_HOOK(int, __dprintf_chk, (int fd, int checks, const char* format, ...)) {
  va_list arguments;
  va_start(arguments, format);
  const int result = hook___vdprintf_chk(fd, checks, format, arguments);
  va_end(arguments);
  return result;
}

NEARWIRE_HOOK(int, dprintf, (int fd, const char* format, ...)) {
  va_list arguments;
  va_start(arguments, format);
  const int result = hook_vdprintf(fd, format, arguments);
  va_end(arguments);
  return result;
}

NEARWIRE_HOOK(int, aio_read, (aiocb * request)) {
  keep_on_tcp(request->aio_fildes, Reason::kRawSystemCalls);
  return NEARWIRE_NEXT(aio_read)(request);
}

NEARWIRE_HOOK(int, aio_write, (aiocb * request)) {
  keep_on_tcp(request->aio_fildes, Reason::kRawSystemCalls);
  return NEARWIRE_NEXT(aio_write)(request);
}

NEARWIRE_HOOK(int, lio_listio, (int mode, aiocb* const* requests, int count, sigevent* when_done)) {
  for (int index = 0; index < count; ++index) {
    if (requests[index] != nullptr) keep_on_tcp(requests[index]->aio_fildes, Reason::kRawSystemCalls);
  }
  return NEARWIRE_NEXT(lio_listio)(mode, requests, count, when_done);
}

NEARWIRE_ALIAS(fcntl64, fcntl);
NEARWIRE_ALIAS(__fcntl, fcntl);
NEARWIRE_ALIAS(__close, close);
NEARWIRE_ALIAS(__connect, connect);
NEARWIRE_ALIAS(__dup2, dup2);
NEARWIRE_ALIAS(aio_read64, aio_read);
NEARWIRE_ALIAS(aio_write64, aio_write);
NEARWIRE_ALIAS(lio_listio64, lio_listio);
