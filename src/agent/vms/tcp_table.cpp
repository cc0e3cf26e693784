#include "agent/vms/tcp_table.hpp"

#include "sockets/diag.hpp"

namespace nearwire::agent {
namespace {

TcpTable::Socket summary_of(const sockets::TcpSocket& socket) {
  return {socket.flow, socket.cookie, socket.state == sockets::State::kEstablished, socket.inode, socket.uid};
}

}  // namespace

TcpTable::TcpTable() : diag_(std::make_unique<sockets::Diag>()) {}

TcpTable::~TcpTable() = default;

std::optional<TcpTable::Socket> TcpTable::find(const sockets::Flow& flow, uint64_t cookie,
                                               uint32_t interface) {
  const auto socket = diag_->find(flow, cookie, interface);
  return socket && socket->cookie == cookie ? std::optional(summary_of(*socket)) : std::nullopt;
}

std::optional<TcpTable::Socket> TcpTable::find(const sockets::Flow& flow) {
  const auto socket = diag_->find(flow);
  return socket ? std::optional(summary_of(*socket)) : std::nullopt;
}

}  // namespace nearwire::agent
