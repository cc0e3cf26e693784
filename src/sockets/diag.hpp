// The kernel's view of the TCP sockets in one network namespace (sock_diag).
#pragma once

#include <linux/tcp.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "sockets/flow.hpp"
#include "sockets/netlink.hpp"

namespace nearwire::sockets {

// The kernel's numbers, as in tcp_info::tcpi_state.
enum class State : uint8_t {
  kEstablished = 1,
  kSynSent,
  kSynReceived,
  kFinWait1,
  kFinWait2,
  kTimeWait,
  kClosed,
  kCloseWait,
  kLastAck,
  kListen,
  kClosing,
};

struct TcpSocket {
  Flow flow;
  uint64_t cookie;     // SO_COOKIE
  uint32_t interface;  // the one it is bound to, or 0
  State state;
  uint32_t inode;  // 0 before accept and after the last close
  uint32_t uid;
  uint64_t cgroup;          // the id of the one whose hooks it runs
  uint32_t mark;            // SO_MARK
  uint8_t service;          // as in Steering, if `info` was asked for
  uint32_t unread;          // bytes in the receive queue
  uint32_t unacknowledged;  // bytes in the send queue
  uint32_t resend_in_ms;    // by its retransmission timer; 0 if that is not running
  bool is_subflow;          // of an MPTCP socket, whose inode it has
  tcp_info info;            // all zero unless asked for
};

// What tells one socket from all others.
struct SocketName {
  Flow flow;
  uint64_t cookie;
  uint32_t interface;
};

// Construct it while the thread is in the namespace of interest. Calls throw std::system_error if the
// kernel refuses. A call with `with_info`, and `destroy`, wait for each socket's lock, which the socket's
// owner can hold for any time.
class Diag {
 public:
  static constexpr uint64_t kAnyCookie = ~uint64_t{0};

  static constexpr size_t kMostPeers = 128;

  Diag();

  // The socket that is `flow.local`'s end of `flow`, if it has that cookie. Never a listener. One that is
  // bound to an interface is found only with that.
  std::optional<TcpSocket> find(const Flow& flow, uint64_t cookie = kAnyCookie, uint32_t interface = 0,
                                bool with_info = false);

  // Every socket with a peer, except those in TIME_WAIT. It walks the kernel's whole table of connections,
  // which namespaces share unless net.ipv4.tcp_child_ehash_entries gave them their own. Up to kMostPeers
  // `peers` restrict the list to their connections.
  std::vector<TcpSocket> list(bool with_info = false, std::span<const Address> peers = {});
  // The same, one socket at a time.
  void visit(bool with_info, std::span<const Address> peers,
             const std::function<void(const TcpSocket&)>& show);

  // The flows of those sockets, and of the requests that wait for a handshake's last packet.
  std::vector<Flow> flows();

  // The listeners, and the connections that this end was first to close in the last minute.
  std::vector<TcpSocket> listeners_and_time_waits();

  // Resets the socket. Its holders read what had arrived and then get ECONNABORTED. False if it is gone.
  bool destroy(const TcpSocket& socket);
  // The same for many, with far fewer system calls. Returns how many were still there.
  size_t destroy(std::span<const SocketName> sockets);

 private:
  void dump(bool with_info, std::span<const Address> peers,
            const std::function<void(const TcpSocket&)>& show);

  Netlink netlink_;
};

}  // namespace nearwire::sockets
