#include "sockets/repair.hpp"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <poll.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <thread>
#include <tuple>
#include <vector>

#include "sockets/diag.hpp"
#include "sockets/options.hpp"
#include "sockets/segment.hpp"

namespace nearwire::sockets {
namespace {

constexpr uint16_t kDiscardPort = 9;
constexpr size_t kLargestPacket = 65536;
constexpr uint32_t kLargestUserSegment = 32767;  // what TCP_MAXSEG accepts
constexpr int kMostGrownBuffer = 4 << 20;
constexpr int kReceiveBufferLocked = 2;

// TCP option kinds.
constexpr uint32_t kMaximumSegment = 2;
constexpr uint32_t kWindowScale = 3;
constexpr uint32_t kSackPermitted = 4;
constexpr uint32_t kTimestamps = 8;

void set_tcp(int socket, int name, uint32_t value) {
  set_option(socket, IPPROTO_TCP, name, value);
}

uint32_t get_tcp(int socket, int name) {
  return get_option<uint32_t>(socket, IPPROTO_TCP, name);
}

// Puts an option back as it was, at the end of the scope.
class Kept {
 public:
  Kept(int socket, int level, int name)
      : socket_(socket), level_(level), name_(name), value_(get_option(socket, level, name)) {}
  Kept(const Kept&) = delete;
  Kept& operator=(const Kept&) = delete;
  ~Kept() { setsockopt(socket_, level_, name_, &value_, sizeof value_); }

  [[nodiscard]] int value() const { return value_; }

 private:
  int socket_;
  int level_;
  int name_;
  int value_;
};

// Repair mode for a scope. Entering and leaving it overwrite SO_REUSEADDR.
class Repairing {
 public:
  explicit Repairing(int socket, int exit = TCP_REPAIR_OFF_NO_WP)
      : reuse_(socket, SOL_SOCKET, SO_REUSEADDR), socket_(socket), exit_(exit) {
    set_tcp(socket, TCP_REPAIR, TCP_REPAIR_ON);
  }
  Repairing(const Repairing&) = delete;
  Repairing& operator=(const Repairing&) = delete;
  ~Repairing() { setsockopt(socket_, IPPROTO_TCP, TCP_REPAIR, &exit_, sizeof exit_); }

 private:
  Kept reuse_;
  int socket_;
  int exit_;
};

// Selects a queue, and returns the sequence number after it.
uint32_t end_of(int socket, int queue) {
  set_tcp(socket, TCP_REPAIR_QUEUE, queue);
  return get_tcp(socket, TCP_QUEUE_SEQ);
}

bool polls(int socket, short event) {
  pollfd watched{socket, event, 0};
  base::check(poll(&watched, 1, 0), "cannot poll the socket");
  return (watched.revents & event) != 0;
}

int disconnect(int socket) {
  const sockaddr nowhere{AF_UNSPEC, {}};
  return connect(socket, &nowhere, sizeof nowhere);
}

bool is_one_of(uint8_t state, std::initializer_list<State> states) {
  return std::ranges::find(states, static_cast<State>(state)) != states.end();
}

// Appends. It reads rather than peeks, as a peek cannot pass an urgent byte.
void take_received(int socket, Image& image) {
  const Kept in_line(socket, SOL_SOCKET, SO_OOBINLINE);
  set_option(socket, SOL_SOCKET, SO_OOBINLINE, 1);
  size_t done = image.received.size();
  image.received.resize(done + query(socket, SIOCINQ));
  while (done < image.received.size()) {
    if (query(socket, SIOCATMARK) != 0) image.urgent = {done, polls(socket, POLLPRI)};
    const ssize_t size = recv(socket, &image.received[done], image.received.size() - done, MSG_DONTWAIT);
    if (base::check(size, "cannot read the receive queue") == 0) base::fail("the receive queue shrank");
    done += size;
  }
}

// For a closed socket with no bytes and no error left. TCP_INQ counts a FIN as a byte.
bool has_had_fin(int socket) {
  const Kept reporting(socket, IPPROTO_TCP, TCP_INQ);
  set_tcp(socket, TCP_INQ, 1);
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
  msghdr message{nullptr, 0, nullptr, 0, control, sizeof control, 0};
  if (recvmsg(socket, &message, MSG_DONTWAIT) != 0 || CMSG_FIRSTHDR(&message) == nullptr) return false;
  int queued = 0;
  std::memcpy(&queued, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof queued);
  return queued != 0;
}

// With the receive queue emptied.
void look_at_closed(int socket, Image& image) {
  const int pending = get_option(socket, SOL_SOCKET, SO_ERROR);
  const bool is_given = image.error != 0;
  if (!is_given) image.error = pending;
  image.fin_queued = image.reading_shut = false;
  // A reset that follows a FIN leaves EPIPE. A FIN would hide a given ECONNRESET from reads.
  image.fin_received = image.error == EPIPE || (!is_given && has_had_fin(socket));
  if (polls(socket, POLLPRI))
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

void look_at(int socket, Image& image) {
  image.info = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
  const uint8_t state = image.info.tcpi_state;
  if (is_one_of(state, {State::kSynSent, State::kSynReceived})) base::fail("the socket is not connected yet");
  image.closed = is_one_of(state, {State::kClosed}) || image.error != 0;
  image.fin_received = is_one_of(state, {State::kCloseWait, State::kLastAck, State::kClosing});
  image.fin_queued = is_one_of(state, {State::kFinWait1, State::kFinWait2, State::kLastAck, State::kClosing});
  image.reading_shut = !image.fin_received && polls(socket, POLLRDHUP);
  take_received(socket, image);
  if (image.closed) look_at_closed(socket, image);

  const Repairing repairing(socket);
  image.received_end = end_of(socket, TCP_RECV_QUEUE) - (image.fin_received ? 1 : 0);
  image.largest_segment = get_tcp(socket, TCP_MAXSEG);
  image.window = get_option<tcp_repair_window>(socket, IPPROTO_TCP, TCP_REPAIR_WINDOW);
  copy_outgoing(socket, image);
}

class Builder {
 public:
  Builder(int socket, const Image& image)
      : socket_(socket), image_(image), flow_(image.closed ? stand_in(image.flow) : image.flow) {}

  void build() {
    const std::string_view outgoing = image_.outgoing;
    {
      const Repairing repairing(socket_);
      reconnect();
      restore_options();
      restore_received();
      set_tcp(socket_, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE);  // what goes there now counts as sent
      write(outgoing.substr(0, outgoing.size() - image_.unsent));
      if (image_.fin_sent) shut(SHUT_WR);
    }
    write(outgoing.substr(outgoing.size() - image_.unsent));
    if (image_.fin_queued && !image_.fin_sent) shut(SHUT_WR);
    if (image_.reading_shut) shut(SHUT_RD);
    if (!image_.closed && is_one_of(image_.info.tcpi_state, {State::kFinWait2})) {
      inject({.flags = Segment::kAck,
              .sequence = image_.received_end,
              .acknowledged = image_.outgoing_start + 1},
             [&] { return query(socket_, SIOCOUTQ) == 0; });
    }
    if (image_.closed) close_again();
  }

 private:
  void reconnect() {
    set_tcp(socket_, TCP_REPAIR_QUEUE, TCP_RECV_QUEUE);
    set_tcp(socket_, TCP_QUEUE_SEQ, image_.received_end - image_.received.size());
    set_tcp(socket_, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE);
    set_tcp(socket_, TCP_QUEUE_SEQ, image_.outgoing_start);
    // Connecting computes the segment size, and would assume 536 bytes.
    set_tcp(socket_, TCP_MAXSEG, std::clamp<uint32_t>(image_.largest_segment, 88, kLargestUserSegment));
    const sockaddr_storage local = flow_.local.name(image_.family);
    const sockaddr_storage remote = flow_.remote.name(image_.family);
    // EINVAL: the program bound the socket itself, and it has stayed bound.
    if (bind(socket_, reinterpret_cast<const sockaddr*>(&local), sizeof local) != 0 && errno != EINVAL) {
      base::fail_errno("cannot bind to {} again", flow_.local.text());
    }
    base::check(connect(socket_, reinterpret_cast<const sockaddr*>(&remote), sizeof remote),
                "cannot connect to {} again", flow_.remote.text());
    set_tcp(socket_, TCP_MAXSEG, 0);
    if (flow_of(socket_) != flow_) base::fail("the socket came back with another address");
  }

  void restore_options() {
    const tcp_info& info = image_.info;
    const uint32_t scales = info.tcpi_snd_wscale | static_cast<uint32_t>(info.tcpi_rcv_wscale) << 16;
    std::vector<tcp_repair_opt> options{{kMaximumSegment, image_.largest_segment}, {kWindowScale, scales}};
    if ((info.tcpi_options & TCPI_OPT_SACK) != 0) options.push_back({kSackPermitted, 0});
    if ((info.tcpi_options & TCPI_OPT_TIMESTAMPS) != 0) options.push_back({kTimestamps, 0});
    base::check(setsockopt(socket_, IPPROTO_TCP, TCP_REPAIR_OPTIONS, options.data(),
                           options.size() * sizeof options[0]),
                "cannot restore the negotiated options");
  }

  // Opens the receive window as far as the peer was promised, from wherever the queue now ends.
  uint32_t restore_windows() {
    const uint32_t next = end_of(socket_, TCP_RECV_QUEUE);
    const auto promised = static_cast<int32_t>(image_.window.rcv_wup + image_.window.rcv_wnd - next);
    tcp_repair_window window = image_.window;
    window.snd_wl1 = next - 1;
    window.rcv_wup = next;
    window.rcv_wnd = std::max(promised, image_.closed || image_.fin_received || image_.urgent ? 2 : 0);
    set_option(socket_, IPPROTO_TCP, TCP_REPAIR_WINDOW, window);
    return next;
  }

  void restore_received() {
    std::string_view bytes = image_.received;
    set_tcp(socket_, TCP_REPAIR_QUEUE, TCP_RECV_QUEUE);
    if (image_.urgent && !urgent_was_refused()) {
      write(bytes.substr(0, image_.urgent->offset));
      restore_urgent(bytes[image_.urgent->offset], image_.urgent->unread);
      bytes.remove_prefix(image_.urgent->offset + 1);
    }
    write(bytes);
    // An old segment that got past the guard could have been taken for a part of these bytes.
    if (restore_windows() != image_.received_end) base::fail("a packet got past the guard");
    if (image_.fin_received) receive_one({.flags = Segment::kFin | Segment::kAck});
  }

  void restore_urgent(char byte, bool unread) {
    receive_one({.flags = Segment::kUrgent | Segment::kAck, .urgent_byte = byte});
    if (!unread) recv(socket_, &byte, 1, MSG_OOB | MSG_DONTWAIT);
  }

  // For a segment that takes the next sequence number.
  void receive_one(Segment segment) {
    segment.sequence = restore_windows();
    segment.acknowledged = image_.outgoing_start;
    inject(segment, [&] { return end_of(socket_, TCP_RECV_QUEUE) != segment.sequence; });
  }

  [[nodiscard]] bool urgent_was_refused() const {
    return image_.urgent && image_.urgent->offset >= image_.received.size();
  }

  void close_again() {
    Segment last{.flags = Segment::kReset, .sequence = image_.received_end + (image_.fin_received ? 1 : 0)};
    if (urgent_was_refused()) {
      // Data for a socket that is shut both ways resets it.
      shut(SHUT_RDWR);
      last.flags = Segment::kUrgent | Segment::kAck;
      last.sequence += image_.urgent->offset - image_.received.size();
      last.acknowledged = image_.outgoing_start;
    } else if (image_.fin_received && image_.error != 0 && image_.error != EPIPE) {
      shut(SHUT_WR);  // only a socket that could still write gets EPIPE
    }
    inject(last, [&] { return polls(socket_, POLLERR); });
    if (image_.error == 0) get_option(socket_, SOL_SOCKET, SO_ERROR);
  }

  // The kernel as a rule handles the segment before the call returns, but may defer it under load.
  template <typename Condition>
  void inject(Segment segment, const Condition& arrived) {
    segment.window = std::min<uint32_t>(image_.window.snd_wnd >> image_.info.tcpi_snd_wscale, UINT16_MAX);
    Injector(flow_.local.address.family()).send(flow_.reversed(), segment);
    for (int waited_ms = 0; !arrived(); ++waited_ms) {
      if (waited_ms == 1000) base::fail("the VM dropped a segment sent over its loopback interface");
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  void write(std::string_view bytes) const {
    while (!bytes.empty()) {
      bytes.remove_prefix(base::check(send(socket_, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL),
                                      "cannot refill a queue"));
    }
  }

  void shut(int direction) const { base::check(shutdown(socket_, direction), "cannot shut the socket down"); }

  int socket_;
  const Image& image_;
  Flow flow_;
};

}  // namespace

Flow flow_of(int socket) {
  sockaddr_storage local{};
  socklen_t size = sizeof local;
  base::check(getsockname(socket, reinterpret_cast<sockaddr*>(&local), &size),
              "cannot read a socket's address");
  sockaddr_storage remote{};
  if (getsockopt(socket, SOL_SOCKET, SO_PEERNAME, &remote, &size) == 0)
    return {Endpoint::from(local), Endpoint::from(remote)};
  Endpoint own = Endpoint::from(local);
  // Only a socket that has been connected is shut for reading.
  if (own.port == 0 || !polls(socket, POLLRDHUP))
    throw std::system_error(ENOTCONN, std::generic_category(), "the socket has never had a peer");
  // A disconnect also drops the address, unless the program bound it.
  if (own.address == Address::parse("0.0.0.0") || own.address == Address::parse("::"))
    own.address = Address::parse(own.address.is_v4() ? "127.0.0.1" : "::1");
  return {own, {own.address, kDiscardPort}};
}

Flow stand_in(Flow flow) {
  flow.remote.port = kDiscardPort;
  return flow;
}

// A packet that got past the guard may change the socket meanwhile. Before the last look, that means another
// look. After it, the packet is as good as lost, since the guard stops its acknowledgement.
Image dismantle(int socket, int error) {
  Image image;
  image.error = error;
  image.family = get_option(socket, SOL_SOCKET, SO_DOMAIN);
  image.flow = flow_of(socket);
  const auto progress = [](const tcp_info& info) {
    return std::tuple(info.tcpi_state, info.tcpi_bytes_received, info.tcpi_bytes_acked);
  };
  do {
    look_at(socket, image);
  } while (progress(image.info) != progress(get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO)));
  const Repairing repairing(socket);
  base::check(disconnect(socket), "cannot disconnect the socket");
  return image;
}

void rebuild(int socket, const Image& image) {
  const Kept locks(socket, SOL_SOCKET, SO_BUF_LOCK);
  const Kept low_water(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT);
  set_tcp(socket, TCP_NOTSENT_LOWAT, INT32_MAX);
  // The kernel doubles a size that is set, to allow for its own overhead, and reports the doubled one.
  const int send_buffer = get_option(socket, SOL_SOCKET, SO_SNDBUF) / 2;
  const int receive_buffer = get_option(socket, SOL_SOCKET, SO_RCVBUF) / 2;
  const int receive_room =
      std::max<int>(receive_buffer, static_cast<int>(image.received.size() + image.window.rcv_wnd));
  set_option(socket, SOL_SOCKET, SO_SNDBUFFORCE, INT32_MAX / 2);
  set_option<int>(socket, SOL_SOCKET, SO_RCVBUFFORCE, receive_room + kLargestPacket);
  Builder(socket, image).build();
  set_option(socket, SOL_SOCKET, SO_SNDBUFFORCE, send_buffer);
  // A buffer that the kernel tunes keeps room for the window that the peer was promised, within a bound:
  // a larger buffer invites a longer queue, which the next hand-back would turn into a larger buffer.
  const int grown = std::max(receive_buffer, std::min(receive_room, kMostGrownBuffer));
  const bool locked = (locks.value() & kReceiveBufferLocked) != 0;
  set_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, locked ? receive_buffer : grown);
  // The kernel announces room only if a poll has found none. A sleeper that polled meanwhile has not asked.
  polls(socket, POLLOUT);
  // Refilling the receive queue wakes nobody. Setting this option does, if there is enough to read.
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, get_option(socket, SOL_SOCKET, SO_RCVLOWAT));
}

void resume(int socket) {
  const Repairing repairing(socket, TCP_REPAIR_OFF);
}

void abandon(int socket) {
  disconnect(socket);
}

}  // namespace nearwire::sockets
