#include "agent/repair/image.hpp"

#include <linux/sockios.h>

#include <cstring>
#include <tuple>
#include <utility>

#include "agent/repair/repair_mode.hpp"

namespace nearwire::sockets {
namespace {

constexpr uint16_t kDiscardPort = 9;

// Looks until the socket has stood still meanwhile: a packet that got past the guard may yet change it.
void look_steadily(int socket, const std::function<void(const tcp_info&)>& look) {
  const auto progress = [](const tcp_info& info) {
    return std::tuple(info.tcpi_state, info.tcpi_bytes_received, info.tcpi_bytes_acked);
  };
  tcp_info before{};
  auto after = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
  do {
    look(before = after);
    after = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
  } while (progress(before) != progress(after));
}

// In repair mode. TCP_INQ counts a FIN as a byte. A peek at a closed socket's send queue, which is empty,
// gets that count and leaves a pending error alone.
bool has_had_fin(int socket, uint8_t state) {
  if (!is_one_of(state, {State::kClosed}))
    return is_one_of(state, {State::kCloseWait, State::kLastAck, State::kClosing});
  const Kept reporting(socket, IPPROTO_TCP, TCP_INQ);
  set_tcp(socket, TCP_INQ, 1);
  set_tcp(socket, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE);
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
  msghdr message{nullptr, 0, nullptr, 0, control, sizeof control, 0};
  if (recvmsg(socket, &message, MSG_PEEK | MSG_DONTWAIT) != 0 || CMSG_FIRSTHDR(&message) == nullptr)
    base::fail("cannot tell whether the socket has had a FIN");
  uint32_t queued = 0;
  std::memcpy(&queued, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof queued);
  return queued > query(socket, SIOCINQ);
}

// Makes `received` end where the receive queue begins.
void drop_what_is_queued(int socket, Image& image) {
  const Repairing repairing(socket);
  uint32_t front = 0;
  look_steadily(socket, [&](const tcp_info& info) {
    image.fin_received = has_had_fin(socket, info.tcpi_state);
    front = end_of(socket, TCP_RECV_QUEUE) - (image.fin_received ? 1 : 0) - query(socket, SIOCINQ);
  });
  const uint32_t seen = std::exchange(image.has_received_end, true) ? image.received_end - front : 0;
  if (seen > image.received.size()) base::fail("the receive queue shrank");
  image.received.resize(image.received.size() - seen);
  image.received_end = front;
}

// A peek stops at an urgent mark, so what comes before one is taken out.
void copy_received(int socket, Image& image, const std::function<void()>& keep) {
  const Kept in_line(socket, SOL_SOCKET, SO_OOBINLINE);
  set_option(socket, SOL_SOCKET, SO_OOBINLINE, 1);
  const int no_offset = -1;  // as the disconnect will leave it, where the kernel has this option
  setsockopt(socket, SOL_SOCKET, SO_PEEK_OFF, &no_offset, sizeof no_offset);
  while (true) {
    drop_what_is_queued(socket, image);
    const size_t start = image.received.size();
    const size_t queued = query(socket, SIOCINQ);
    if (queued == 0) return;
    if (query(socket, SIOCATMARK) != 0) image.urgent = {start, polls(socket, POLLPRI)};
    image.received.resize(start + queued);
    const size_t got = base::check(recv(socket, &image.received[start], queued, MSG_PEEK | MSG_DONTWAIT),
                                   "cannot read the receive queue");
    if (got == 0) base::fail("the receive queue shrank");
    image.received.resize(start + got);
    image.received_end += got;
    if (got == queued && !polls(socket, POLLPRI)) return;
    keep();
    base::check(recv(socket, nullptr, got, MSG_TRUNC | MSG_DONTWAIT), "cannot empty the receive queue");
  }
}

void look_at_closed(int socket, Image& image) {
  image.fin_queued = image.reading_shut = false;
  // A reset that follows a FIN leaves EPIPE. A FIN would hide a given ECONNRESET from reads.
  if (image.given_error != 0) {
    image.error = image.given_error;
    image.fin_received = image.error == EPIPE;
  } else if (polls(socket, POLLERR)) {
    image.error = image.fin_received ? EPIPE : ECONNRESET;
  }
  if (polls(socket, POLLPRI))  // the receive queue has then been emptied
    image.urgent = {image.received.size() + (query(socket, SIOCATMARK) != 0 ? 0 : 1), true};
}

void copy_outgoing(int socket, Image& image) {
  // A FIN has a sequence number, so it counts in both figures until it is acknowledged or sent.
  const uint32_t unsent = image.closed ? 0 : query(socket, SIOCOUTQNSD);
  const uint32_t queued = image.closed ? 0 : query(socket, SIOCOUTQ);
  const uint32_t fin = image.fin_queued ? 1 : 0;
  const size_t size = std::max(queued, fin) - fin;
  image.unsent = std::max(unsent, fin) - fin;
  image.fin_sent = image.fin_queued && unsent == 0;
  image.outgoing_start = end_of(socket, TCP_SEND_QUEUE) - fin - size;
  image.outgoing.clear();
  if (size == 0) return;
  // The kernel also gives the part of the first packet that has been acknowledged.
  std::string packets(size + 8 * kLargestPacket, '\0');
  const size_t got = base::check(recv(socket, packets.data(), packets.size(), MSG_PEEK | MSG_DONTWAIT),
                                 "cannot read the send queue");
  // With fewer, an acknowledgement has come meanwhile, and the caller looks again.
  image.outgoing = packets.substr(got - std::min(got, size), size);
}

void look_at(int socket, const tcp_info& info, Image& image, const std::function<void()>& keep) {
  const uint8_t state = image.state = info.tcpi_state;
  image.options = info.tcpi_options;
  image.send_scale = info.tcpi_snd_wscale;
  image.receive_scale = info.tcpi_rcv_wscale;
  copy_received(socket, image, keep);
  image.closed = is_one_of(state, {State::kClosed}) || image.given_error != 0;
  image.fin_queued = is_one_of(state, {State::kFinWait1, State::kFinWait2, State::kLastAck, State::kClosing});
  image.reading_shut = !image.fin_received && polls(socket, POLLRDHUP);
  if (image.closed) look_at_closed(socket, image);

  const Repairing repairing(socket);
  image.largest_segment = get_tcp(socket, TCP_MAXSEG);
  image.window = get_option<tcp_repair_window>(socket, IPPROTO_TCP, TCP_REPAIR_WINDOW);
  copy_outgoing(socket, image);
}

}  // namespace

Endpoint local_end_of(int socket) {
  sockaddr_storage local{};
  socklen_t size = sizeof local;
  base::check(getsockname(socket, reinterpret_cast<sockaddr*>(&local), &size),
              "cannot read a socket's address");
  return Endpoint::from(local);
}

bool is_wildcard(const Address& address) {
  return address == Address::parse("0.0.0.0") || address == Address::parse("::");
}

Flow flow_of(int socket) {
  Endpoint own = local_end_of(socket);
  sockaddr_storage remote{};
  socklen_t size =
      get_option(socket, SOL_SOCKET, SO_DOMAIN) == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
  if (getsockopt(socket, SOL_SOCKET, SO_PEERNAME, &remote, &size) == 0) return {own, Endpoint::from(remote)};
  // Only a socket that has been connected is shut for reading.
  if (own.port == 0 || !polls(socket, POLLRDHUP))
    throw std::system_error(ENOTCONN, std::generic_category(), "the socket has never had a peer");
  // A disconnect also drops the address, unless the program bound it.
  if (is_wildcard(own.address)) own.address = Address::parse(own.address.is_v4() ? "127.0.0.1" : "::1");
  return {own, {own.address, kDiscardPort}};
}

Flow stand_in(Flow flow) {
  flow.remote.port = kDiscardPort;
  return flow;
}

// After the last look, a packet that got past the guard is as good as lost, since the guard stops its
// acknowledgement.
void take_image(int socket, Image& image, const std::function<void()>& keep) {
  image.family = get_option(socket, SOL_SOCKET, SO_DOMAIN);
  look_steadily(socket, [&](const tcp_info& info) { look_at(socket, info, image, keep); });
}

bool take_error(int socket, Image& image) {
  if (!image.closed || image.given_error != 0) return false;
  const int guess = std::exchange(image.error, get_option(socket, SOL_SOCKET, SO_ERROR));
  return image.error != guess;
}

}  // namespace nearwire::sockets
