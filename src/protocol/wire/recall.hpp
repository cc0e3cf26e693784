// What a recall (channel/recall.hpp) does to the writer's socket in the kernel. The guest and the agent each
// add `reset` and `restore_linger`.
#pragma once

#include <fcntl.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <cerrno>
#include <optional>
#include <span>

#include "protocol/wire/marks.hpp"
#include "protocol/wire/socket_map.hpp"

namespace nearwire::wire {

inline constexpr linger kResetOnClose{1, 0};

// `Kernel::call(number, arguments...)` makes a system call, and returns -errno on failure.
template <typename Kernel>
class RecallingSocket {
 public:
  explicit RecallingSocket(int descriptor) : descriptor_(descriptor) {}

  // All that the kernel has taken to send, from an origin of its own. Empty once the socket has failed.
  [[nodiscard]] std::optional<uint32_t> given() const {
    constexpr uint8_t kClosed = 7;
    tcp_info before{};
    tcp_info after{};
    for (get(IPPROTO_TCP, TCP_INFO, before);; before = after) {
      int queued = 0;
      Kernel::call(SYS_ioctl, descriptor_, SIOCOUTQ, &queued);
      if (!get(IPPROTO_TCP, TCP_INFO, after) || after.tcpi_state == kClosed) return std::nullopt;
      if (before.tcpi_bytes_acked == after.tcpi_bytes_acked) return after.tcpi_bytes_acked + queued;
    }
  }

  // Whether it has taken bytes since `given` said so, and has not failed. As a rule it is one system call.
  [[nodiscard]] bool has_sent_since(uint32_t earlier) const {
    tcp_info info{};
    if (!get(IPPROTO_TCP, TCP_INFO, info) || (static_cast<uint32_t>(info.tcpi_bytes_acked) == earlier &&
                                              info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0))
      return false;
    const std::optional<uint32_t> now = given();
    return now && *now - earlier > (has_sent_fin() ? 1U : 0U);
  }

  // No reader then sees a reset that follows.
  [[nodiscard]] bool has_sent_fin() const {
    constexpr uint8_t kFinWait1 = 4, kFinWait2 = 5, kLastAck = 9, kClosing = 11;
    uint8_t state = 0;  // the first field of tcp_info
    get(IPPROTO_TCP, TCP_INFO, state);
    return state == kFinWait1 || state == kFinWait2 || state == kLastAck || state == kClosing;
  }

  // Whether a socket map's program gets the socket's sends. TCP's own `sendmsg` refuses a control message
  // that is cut short, and such a program's does not look at it. With no bytes, neither does anything else.
  [[nodiscard]] bool has_send_program() {
    const auto receive = [this](msghdr* message, int flags) {
      return Kernel::call(SYS_recvmsg, descriptor_, message, flags);
    };
    if (!is_in_socket_map(receive)) return false;
    cmsghdr cut_short{};
    const msghdr nothing{nullptr, 0, nullptr, 0, &cut_short, sizeof cut_short, 0};
    const long result = Kernel::call(SYS_sendmsg, descriptor_, &nothing, kFlags);
    if (result != -EINVAL) note_error(result);
    return result == 0;
  }

  // Returns how many bytes the kernel has taken, 0 if it has no room, or -errno. A map's program could change
  // bytes that were written before it came, so that is an error too.
  long send(std::span<iovec> pieces) {
    if (has_send_program()) return -EPERM;
    const msghdr message{nullptr, 0, pieces.data(), pieces.size(), nullptr, 0, 0};
    const auto attempt = [&] { return Kernel::call(SYS_sendmsg, descriptor_, &message, kFlags); };
    long result = attempt();
    // The ring has taken these bytes already, so no limit on unsent ones may refuse them now.
    if (int programs = 0; result == -EAGAIN && get(IPPROTO_TCP, TCP_NOTSENT_LOWAT, programs)) {
      set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, INT32_MAX);
      result = attempt();
      set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, programs);
    }
    if (result == -EAGAIN) return 0;
    note_error(result);
    return result > 0 && has_send_program() ? -EPERM : result;
  }

  // The reader may have seen the bytes already, so nothing may hold them back. This option sends them.
  void push() const {
    int unsent = 0;
    int programs = 0;
    Kernel::call(SYS_ioctl, descriptor_, SIOCOUTQNSD, &unsent);
    if (unsent == 0 || !get(IPPROTO_TCP, TCP_NODELAY, programs)) return;
    set(IPPROTO_TCP, TCP_NODELAY, 1);
    set(IPPROTO_TCP, TCP_NODELAY, programs);
  }

  [[nodiscard]] bool is_locked_by_agent() const {
    struct flock lock {
      F_WRLCK, SEEK_SET, kRecallMark.start, kRecallMark.length, 0
    };
    Kernel::call(SYS_fcntl, descriptor_, F_GETLK, &lock);
    return lock.l_type != F_UNLCK;
  }

  // The kernel reports a socket's error once. If a send has taken it, the program must still be told.
  [[nodiscard]] int taken_error() const { return error_; }

 private:
  static constexpr int kFlags = MSG_DONTWAIT | MSG_NOSIGNAL;

  void note_error(long result) {
    if (result < 0 && result != -EPIPE) error_ = static_cast<int>(-result);
  }

  template <typename T>
  bool get(int level, int name, T& value) const {
    socklen_t size = sizeof value;
    return Kernel::call(SYS_getsockopt, descriptor_, level, name, &value, &size) == 0;
  }
  void set(int level, int name, int value) const {
    Kernel::call(SYS_setsockopt, descriptor_, level, name, &value, sizeof value);
  }

  int descriptor_;
  int error_ = 0;
};

}  // namespace nearwire::wire
