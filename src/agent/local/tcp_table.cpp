#include "agent/local/tcp_table.hpp"

#include <netinet/in.h>
#include <sys/stat.h>

#include "agent/local/diag_lock.hpp"
#include "base/standstill.hpp"
#include "sockets/diag.hpp"

namespace nearwire::agent {
namespace {

TcpTable::Socket summary_of(const sockets::TcpSocket& socket) {
  return {socket.flow, socket.cookie, socket.state == sockets::State::kEstablished, socket.inode, socket.uid};
}

sockets::Endpoint name_of(int socket, decltype(getsockname) get) {
  sockaddr_storage name{};
  socklen_t size = sizeof name;
  get(socket, reinterpret_cast<sockaddr*>(&name), &size);
  return sockets::Endpoint::from(name);
}

// It waits for the holder's `exec`, and for the socket's lock.
std::optional<TcpTable::Socket> ask_socket(const TcpTable::Claimed& claimed, uint64_t netns_cookie) {
  const base::Descriptor borrowed = claimed.holder->borrow(claimed.descriptor);
  const int socket = borrowed.get();
  uint8_t state = 0;  // the start of a tcp_info
  socklen_t size = sizeof state;
  struct stat file {};
  if (socket_option<uint64_t>(socket, SO_NETNS_COOKIE) != netns_cookie ||
      socket_option<int>(socket, SO_TYPE) != SOCK_STREAM ||
      socket_option<int>(socket, SO_PROTOCOL) != IPPROTO_TCP ||
      socket_option<uint32_t>(socket, SO_BINDTOIFINDEX) != claimed.interface ||
      getsockopt(socket, IPPROTO_TCP, TCP_INFO, &state, &size) != 0 || fstat(socket, &file) != 0 ||
      sockets::Flow{name_of(socket, getsockname), name_of(socket, getpeername)} != claimed.flow)
    return std::nullopt;
  return TcpTable::Socket{claimed.flow, socket_option<uint64_t>(socket, SO_COOKIE),
                          state == static_cast<uint8_t>(sockets::State::kEstablished),
                          static_cast<uint32_t>(file.st_ino), file.st_uid};
}

}  // namespace

TcpTable::TcpTable(uint64_t netns_cookie)
    : diag_(std::make_shared<sockets::Diag>()), netns_cookie_(netns_cookie) {}

bool TcpTable::look_up(const sockets::Flow& flow, uint64_t cookie, uint32_t interface,
                       std::optional<Socket>& found) {
  const auto answer = std::make_shared<std::optional<sockets::TcpSocket>>();
  if (!try_diag_lookup([=, diag = diag_] { *answer = diag->find(flow, cookie, interface); })) return false;
  found = *answer ? std::optional(summary_of(**answer)) : std::nullopt;
  return true;
}

std::optional<TcpTable::Socket> TcpTable::find(const Claimed& claimed) {
  std::optional<Socket> socket;
  if (!look_up(claimed.flow, claimed.cookie, claimed.interface, socket) &&
      (!borrowing_.valid() || base::is_ready(borrowing_))) {
    borrowing_ =
        base::try_without_stalling([claimed, netns = netns_cookie_] { return ask_socket(claimed, netns); });
    if (base::is_ready(borrowing_)) socket = borrowing_.get();
  }
  return socket && socket->cookie == claimed.cookie ? socket : std::nullopt;
}

std::optional<TcpTable::Socket> TcpTable::find(const sockets::Flow& flow) {
  std::optional<Socket> socket;
  look_up(flow, sockets::Diag::kAnyCookie, 0, socket);
  return socket;
}

bool TcpTable::has_closed(const Socket& socket) {
  std::optional<Socket> now;
  return look_up(socket.flow, socket.cookie, socket.interface, now) && !(now && now->established);
}

}  // namespace nearwire::agent
