#include "agent/vms/tcp_table.hpp"

#include "agent/vms/diag_lock.hpp"
#include "sockets/diag.hpp"

namespace nearwire::agent {
namespace {

TcpTable::Socket summary_of(const sockets::TcpSocket& socket) {
  return {socket.flow, socket.cookie, socket.state == sockets::State::kEstablished, socket.inode, socket.uid};
}

}  // namespace

TcpTable::TcpTable() : diag_(std::make_shared<sockets::Diag>()) {}

std::optional<TcpTable::Socket> TcpTable::look_up(const sockets::Flow& flow, uint64_t cookie,
                                                  uint32_t interface) {
  const auto found = std::make_shared<std::optional<sockets::TcpSocket>>();
  const bool has_ended = try_diag_lookup([=, diag = diag_] { *found = diag->find(flow, cookie, interface); });
  return has_ended && *found ? std::optional(summary_of(**found)) : std::nullopt;
}

std::optional<TcpTable::Socket> TcpTable::find(const sockets::Flow& flow, uint64_t cookie,
                                               uint32_t interface) {
  const auto socket = look_up(flow, cookie, interface);
  return socket && socket->cookie == cookie ? socket : std::nullopt;
}

std::optional<TcpTable::Socket> TcpTable::find(const sockets::Flow& flow) {
  return look_up(flow, sockets::Diag::kAnyCookie, 0);
}

}  // namespace nearwire::agent
