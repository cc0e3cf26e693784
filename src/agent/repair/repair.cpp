#include "agent/repair/repair.hpp"

#include <linux/sockios.h>

#include <chrono>
#include <thread>
#include <vector>

#include "agent/repair/repair_mode.hpp"
#include "sockets/segment.hpp"

namespace nearwire::sockets {
namespace {

constexpr uint32_t kLargestUserSegment = 32767;  // what TCP_MAXSEG accepts
constexpr int kMostGrownBuffer = 4 << 20;
constexpr int kReceiveBufferLocked = 2;

// TCP option kinds.
constexpr uint32_t kMaximumSegment = 2;
constexpr uint32_t kWindowScale = 3;
constexpr uint32_t kSackPermitted = 4;
constexpr uint32_t kTimestamps = 8;

struct Option {
  int level;
  int name;
  int forced = 0;  // for a buffer's size, which the kernel doubles: the name under which it is set
};

// Setting a size locks it, so SO_BUF_LOCK comes after the sizes.
constexpr std::array<Option, Settings::kCount> kChangedOptions{{{SOL_SOCKET, SO_SNDBUF, SO_SNDBUFFORCE},
                                                                {SOL_SOCKET, SO_RCVBUF, SO_RCVBUFFORCE},
                                                                {SOL_SOCKET, SO_BUF_LOCK},
                                                                {SOL_SOCKET, SO_REUSEADDR},
                                                                {SOL_SOCKET, SO_OOBINLINE},
                                                                {IPPROTO_TCP, TCP_INQ},
                                                                {IPPROTO_TCP, TCP_NOTSENT_LOWAT}}};

int disconnect(int socket) {
  const sockaddr nowhere{AF_UNSPEC, {}};
  return connect(socket, &nowhere, sizeof nowhere);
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
    if (!image_.closed && is_one_of(image_.state, {State::kFinWait2})) {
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
    const uint32_t scales = image_.send_scale | static_cast<uint32_t>(image_.receive_scale) << 16;
    std::vector<tcp_repair_opt> options{{kMaximumSegment, image_.largest_segment}, {kWindowScale, scales}};
    if ((image_.options & TCPI_OPT_SACK) != 0) options.push_back({kSackPermitted, 0});
    if ((image_.options & TCPI_OPT_TIMESTAMPS) != 0) options.push_back({kTimestamps, 0});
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
    segment.window = std::min<uint32_t>(image_.window.snd_wnd >> image_.send_scale, UINT16_MAX);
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

Settings Settings::of(int socket) {
  Settings settings{};
  std::ranges::transform(kChangedOptions, settings.values.begin(),
                         [&](const Option& option) { return get_option(socket, option.level, option.name); });
  return settings;
}

void Settings::restore(int socket) const {
  set_tcp(socket, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP);
  for (size_t index = 0; index < kChangedOptions.size(); ++index) {
    const auto [level, name, forced] = kChangedOptions[index];
    set_option(socket, level, forced != 0 ? forced : name, values[index] / (forced != 0 ? 2 : 1));
  }
}

void rebuild(int socket, const Image& image) {
  {
    const Repairing repairing(socket);  // so that the peer is sent nothing
    base::check(disconnect(socket), "cannot disconnect the socket");
  }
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
