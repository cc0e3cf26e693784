#include "agent/local/sleeping_call.hpp"

#include <sys/syscall.h>
#include <sys/time.h>
#include <termios.h>

#include <array>
#include <sstream>

namespace nearwire::agent {
namespace {

// VTIME would start afresh, and a read that waits for VMIN bytes would return those that it has.
bool has_timer_or_minimum(const base::Descriptor& terminal) {
  termios settings{};
  return tcgetattr(terminal.get(), &settings) == 0 && (settings.c_lflag & ICANON) == 0 &&
         (settings.c_cc[VMIN] > 1 || (settings.c_cc[VMIN] == 0 && settings.c_cc[VTIME] != 0));
}

bool waits_only_for_first_byte(const Process& process, uint64_t argument, uint64_t flags) {
  const int descriptor = static_cast<int>(argument);
  if ((flags & MSG_WAITALL) != 0) return false;
  if (process.has_terminal_at(descriptor)) return !has_timer_or_minimum(process.borrow(descriptor));
  if (!process.socket_at(descriptor)) return true;
  const base::Descriptor socket = process.borrow(descriptor);
  timeval timeout{};
  socklen_t size = sizeof timeout;
  return getsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, &size) == 0 && !timerisset(&timeout) &&
         socket_option<int>(socket.get(), SO_RCVLOWAT) == 1;
}

}  // namespace

bool sleeps_in_repeatable_call(const Process& process, const Process& thread) {
  std::istringstream words(thread.read("syscall"));
  long call = -1;
  std::array<uint64_t, 4> arguments{};
  words >> call >> std::hex;
  for (uint64_t& argument : arguments) words >> argument;
  if (!words) return false;
  switch (call) {
    case SYS_pause:
    case SYS_rt_sigsuspend:
    case SYS_nanosleep:
    case SYS_clock_nanosleep:
    case SYS_restart_syscall:
    case SYS_futex:
    case SYS_futex_waitv:
    case SYS_poll:
    case SYS_ppoll:
    case SYS_select:
    case SYS_pselect6:
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
    case SYS_wait4:
    case SYS_waitid:
    case SYS_flock:
    case SYS_fcntl:
    case SYS_msgrcv:
    case SYS_mq_timedreceive:
    case SYS_semop:
    case SYS_open:
    case SYS_openat:
      return true;
    case SYS_rt_sigtimedwait:
      return arguments[2] == 0;  // its timeout
    case SYS_epoll_pwait2:
    case SYS_semtimedop:
      return arguments[3] == 0;
    case SYS_read:
    case SYS_readv:
    case SYS_accept:
    case SYS_accept4:
      return waits_only_for_first_byte(process, arguments[0], 0);
    case SYS_recvmsg:
      return waits_only_for_first_byte(process, arguments[0], arguments[2]);
    case SYS_recvfrom:
      return waits_only_for_first_byte(process, arguments[0], arguments[3]);
    default:
      return false;
  }
}

}  // namespace nearwire::agent
