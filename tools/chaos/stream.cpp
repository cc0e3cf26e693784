#include "chaos/stream.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <csignal>

#include "base/error.hpp"
#include "protocol/wire/own_options.hpp"

namespace nearwire::chaos {
namespace {

std::atomic<bool> told_to_wind_up;

sockaddr_in to_address(Endpoint endpoint) {
  return {AF_INET, htons(endpoint.port), {htonl(endpoint.address)}, {}};
}

Endpoint to_endpoint(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

void set_option(int socket, int level, int name, int value) {
  base::check(setsockopt(socket, level, name, &value, sizeof value), "cannot set socket option {}", name);
}

// The first keepalive comes well after the 2 s in which a crash must be reported. A connect gives up soon
// enough for the run to end.
base::Descriptor bound_socket(const Program& program, uint32_t port, int flags) {
  const Endpoint local{program.listener.address, port};
  base::Descriptor socket(base::check(::socket(AF_INET, SOCK_STREAM | flags, 0), "cannot make a socket"));
  if (local.port != 0) set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (program.default_sockets == 0) {
    set_option(socket.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, 4);
    set_option(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, 2);
    set_option(socket.get(), IPPROTO_TCP, TCP_KEEPCNT, 100);
    set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  }
  if (local.port == 0) set_option(socket.get(), IPPROTO_TCP, TCP_SYNCNT, 1);
  const sockaddr_in address = to_address(local);
  base::check(bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
              "cannot bind to {}", to_string(local));
  return socket;
}

long result_or_error(long result) {
  return result < 0 ? -errno : result;
}

// Takes the three kinds of call in turn.
template <typename Flat, typename Flagged, typename Vectored>
long transfer(unsigned turn, int socket, std::span<std::byte> bytes, Flat flat, Flagged flagged,
              Vectored vectored) {
  if (turn % 3 == 0) return result_or_error(flat(socket, bytes.data(), bytes.size()));
  if (turn % 3 == 1) return result_or_error(flagged(socket, bytes.data(), bytes.size(), 0));
  const size_t half = bytes.size() / 2;
  const std::array<iovec, 2> parts{{{bytes.data(), half}, {&bytes[half], bytes.size() - half}}};
  return result_or_error(vectored(socket, parts.data(), parts.size()));
}

}  // namespace

Connection::Connection(base::Descriptor socket, End& end, double pace)
    : socket_(std::move(socket)), end_(&end), conversation_(end, pace) {}

Connection::~Connection() {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket(), IPPROTO_TCP, wire::kKernelsTcpInfo, &info, &size) != 0)
    getsockopt(socket(), IPPROTO_TCP, TCP_INFO, &info, &size);
  conversation_.begin_close(info.tcpi_bytes_received);
}

void Connection::begin_connect() {
  const sockaddr_in address = to_address(end_->remote);
  const long result =
      result_or_error(connect(socket(), reinterpret_cast<const sockaddr*>(&address), sizeof address));
  if (result != -EINPROGRESS) conversation_.connected(static_cast<int>(-result));
}

void Connection::finish_connect() {
  int error = 0;
  socklen_t size = sizeof error;
  base::check(getsockopt(socket(), SOL_SOCKET, SO_ERROR, &error, &size), "cannot read SO_ERROR");
  conversation_.connected(error);
}

long Connection::write_some(std::span<std::byte> buffer) {
  const long result = transfer(++calls_, socket(), conversation_.begin_write(buffer), write, send, writev);
  conversation_.end_write(result);
  return result;
}

long Connection::read_some(std::span<std::byte> buffer, bool& drained) {
  buffer = conversation_.begin_read(buffer);
  const long result = transfer(++calls_, socket(), buffer, read, recv, readv);
  conversation_.end_read(result, buffer);
  drained = result > 0 && static_cast<size_t>(result) < buffer.size();
  return result;
}

void Connection::transfer_some(std::span<std::byte> buffer) {
  bool drained = false;
  conversation_.wants_write() ? write_some(buffer) : read_some(buffer, drained);
}

void Connection::shut_down() {
  conversation_.begin_shutdown();
  shutdown(socket(), SHUT_WR);  // fails only after a reset, which the next read reports
}

Switchboard::Switchboard(const StreamSettings& settings, int socket_flags)
    : ledger_(settings),
      socket_flags_(socket_flags | SOCK_CLOEXEC),
      listener_(bound_socket(settings.program, settings.program.listener.port, socket_flags_)) {
  base::check(listen(listener(), SOMAXCONN), "cannot listen");
  if (std::signal(SIGPIPE, SIG_IGN) == SIG_ERR ||
      std::signal(SIGTERM, [](int) { told_to_wind_up = true; }) == SIG_ERR) {
    base::fail_errno("cannot handle signals");
  }
}

bool Switchboard::winding_up() {
  return told_to_wind_up;
}

std::unique_ptr<Connection> Switchboard::dial() {
  base::Descriptor socket = bound_socket(ledger_.settings().program, 0, socket_flags_);
  sockaddr_in local{};
  socklen_t size = sizeof local;
  base::check(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&local), &size), "cannot name a socket");
  End& end = ledger_.enter_call(ntohs(local.sin_port));
  auto connection = std::make_unique<Connection>(std::move(socket), end, ledger_.settings().pace);
  connection->begin_connect();
  return connection;
}

std::unique_ptr<Connection> Switchboard::answer() {
  sockaddr_in remote{};
  socklen_t size = sizeof remote;
  base::Descriptor socket(accept4(listener(), reinterpret_cast<sockaddr*>(&remote), &size, socket_flags_));
  if (!socket && (errno == EAGAIN || errno == EINTR || errno == ECONNABORTED)) return nullptr;
  if (!socket) base::fail_errno("cannot accept");
  End& end = ledger_.enter_answer(to_endpoint(remote));
  return std::make_unique<Connection>(std::move(socket), end, ledger_.settings().pace);
}

}  // namespace nearwire::chaos
