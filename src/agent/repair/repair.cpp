#include "agent/repair/repair.hpp"

#include <linux/filter.h>
#include <linux/sockios.h>
#include <sys/stat.h>

#include <chrono>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "agent/repair/repair_mode.hpp"
#include "agent/repair/routing.hpp"
#include "sockets/segment.hpp"
#include "sockets/socket_maps.hpp"

namespace nearwire::sockets {
namespace {

constexpr uint32_t kLargestUserSegment = 32767;  // what TCP_MAXSEG accepts
constexpr int kMostGrownBuffer = 4 << 20;
constexpr int kReceiveBufferLocked = 2;
constexpr int kSegmentMilliseconds = 250;
constexpr int kHopelessSegmentMilliseconds = 5;
constexpr int kPayloadMilliseconds = 20;
constexpr int kStandInMilliseconds = 3000;

// TCP option kinds.
constexpr uint32_t kMaximumSegment = 2;
constexpr uint32_t kWindowScale = 3;
constexpr uint32_t kSackPermitted = 4;
constexpr uint32_t kTimestamps = 8;

int disconnect(int socket) {
  const sockaddr nowhere{AF_UNSPEC, {}};
  return connect(socket, &nowhere, sizeof nowhere);
}

uint8_t state_of(int socket) {
  return get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO).tcpi_state;
}

void require_no_map(int socket) {
  if (is_in_socket_map(socket)) base::fail("the socket has been put in a BPF socket map meanwhile");
}

// Never destroyed, since threads may still use it while the process exits.
bool machine_may_have_socket_map() {
  static auto* const shared = new std::pair<std::mutex, SocketMapSearch>;
  const std::lock_guard lock(shared->first);
  return !shared->second.finds_none();
}

Flow flow_to_rebuild(const Flow& flow, bool closed) {
  return closed ? stand_in(flow) : flow;
}

// A disconnect frees a port that the program did not bind. `connect` never chooses one that another socket is
// bound to, and repair mode lets this one share it. It is like the socket, so as to hinder no other `bind`.
base::Descriptor reserve_port(int socket, const Image& image) {
  base::Descriptor keeper(::socket(image.family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!keeper) return keeper;
  if (image.family == AF_INET6) set_option(keeper.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_tcp(keeper.get(), TCP_REPAIR, TCP_REPAIR_ON);
  set_option(keeper.get(), IPPROTO_IP, IP_FREEBIND, 1);
  for (const int name : {SO_BINDTOIFINDEX, SO_REUSEPORT})
    set_option(keeper.get(), SOL_SOCKET, name, get_option(socket, SOL_SOCKET, name));
  struct stat inode {};
  base::check(fstat(socket, &inode), "cannot find a socket's user");
  base::check(fchown(keeper.get(), inode.st_uid, inode.st_gid), "cannot give a socket to its user");
  const sockaddr_storage name = image.flow.local.name(image.family);
  if (bind(keeper.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) keeper.reset();
  return keeper;
}

// The VM's loopback interface is down, or its firewall drops what it does not track.
class SegmentLost : public std::runtime_error {
 public:
  SegmentLost() : runtime_error("the VM dropped a segment sent over its loopback interface") {}
};

// That says nothing of a segment with no bytes, which fits any loopback interface.
class BytesLost : public SegmentLost {};

// The namespaces that have lately lost such a segment. A long wait for each would hold up their other
// hand-backs.
template <typename Loss>
class LossyNamespaces {
 public:
  static void add(int socket) {
    const std::lock_guard lock(all().mutex_);
    all().since_.try_emplace(cookie_of(socket), Clock::now());
  }
  static bool has(int socket) {
    const std::lock_guard lock(all().mutex_);
    std::erase_if(all().since_,
                  [](const auto& entry) { return Clock::now() - entry.second > std::chrono::seconds(5); });
    return all().since_.contains(cookie_of(socket));
  }

 private:
  using Clock = std::chrono::steady_clock;

  static uint64_t cookie_of(int socket) { return get_option<uint64_t>(socket, SOL_SOCKET, SO_NETNS_COOKIE); }
  // Never destroyed, since threads may still use it while the process exits.
  static LossyNamespaces& all() {
    static auto* const all = new LossyNamespaces;
    return *all;
  }

  std::mutex mutex_;
  std::map<uint64_t, Clock::time_point> since_;
};

// An old segment had passed the guard's hook before the guard was raised, and has been taken for a part of
// the bytes that are put back. Its acknowledgement does not get out.
class SegmentTaken : public std::runtime_error {
 public:
  SegmentTaken() : runtime_error("packets keep getting past the guard") {}
};

// How the events are restored that repair mode cannot set: a FIN, an acknowledgement, a reset, an urgent
// byte.
enum class Events {
  kWithBytes,   // as the next, and the unread bytes may come by a segment too
  kBySegments,  // exactly, by made-up segments from the peer
  // By calls that come close. Reading is shut down in place of a FIN, the real peer acknowledges this end's
  // FIN again, and an abort stands for a reset. Nothing stands for an urgent byte.
  kByCalls,
};

class Builder {
 public:
  Builder(int socket, const Image& image, Events events)
      : socket_(socket),
        image_(image),
        flow_(flow_to_rebuild(image.flow, image.closed)),
        by_segments_(events != Events::kByCalls),
        with_bytes_(events == Events::kWithBytes),
        received_end_(image.received_end + (image.fin_received && !by_segments_ ? 1 : 0)) {}

  void build(const std::function<void()>& leave_maps) {
    const std::string_view outgoing = image_.outgoing;
    {
      const Repairing repairing(socket_);  // so that the peer is sent nothing
      // What a map holds for it would be dropped, or be read first.
      require_no_map(socket_);
      reconnect();
      // The cgroup's hooks have taken that for a new connection. A map that one has put it in would get the
      // refills.
      if (is_in_socket_map(socket_)) leave_maps();
      restore_options();
      restore_received();
      set_tcp(socket_, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE);  // what goes there now counts as sent
      write(outgoing.substr(0, outgoing.size() - image_.unsent));
      if (image_.fin_sent) shut(SHUT_WR);
    }
    write(outgoing.substr(outgoing.size() - image_.unsent));
    if (image_.fin_queued && !image_.fin_sent) shut(SHUT_WR);
    if (image_.reading_shut || (image_.fin_received && !by_segments_)) shut(SHUT_RD);
    if (by_segments_ && !image_.closed && is_one_of(image_.state, {State::kFinWait2})) {
      inject({.flags = Segment::kAck,
              .sequence = image_.received_end,
              .acknowledged = image_.outgoing_start + 1},
             [&] { return query(socket_, SIOCOUTQ) == 0; });
    }
    if (image_.closed) by_segments_ ? close_again() : abort();
  }

 private:
  void reconnect() {
    const auto detour = find_route(socket_, flow_);
    const Kept device(socket_, SOL_SOCKET, SO_BINDTOIFINDEX);
    if (detour) take_detour(socket_, *detour);
    if (get_tcp(socket_, TCP_FASTOPEN_CONNECT) != 0) forget_fast_open_cookie(flow_.remote.address);
    connect_when_free();
    if (!is_one_of(state_of(socket_), {State::kSynSent})) return;
    // Fast Open has put the connection off even so, as it does if it needs no cookie.
    disconnect(socket_);
    set_tcp(socket_, TCP_FASTOPEN_CONNECT, 0);
    connect_when_free();
  }

  // Closed sockets with one listener and one client have the same stand-in, and so take turns on it.
  void connect_when_free() {
    for (int waited_ms = 0;; ++waited_ms) {
      try {
        return connect_once();
      } catch (const std::system_error& error) {
        if (!image_.closed || error.code().value() != EADDRNOTAVAIL || waited_ms == kStandInMilliseconds)
          throw;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  void connect_once() {
    base::check(disconnect(socket_), "cannot disconnect the socket");
    set_tcp(socket_, TCP_REPAIR_QUEUE, TCP_RECV_QUEUE);
    set_tcp(socket_, TCP_QUEUE_SEQ, received_end_ - image_.received.size());
    set_tcp(socket_, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE);
    set_tcp(socket_, TCP_QUEUE_SEQ, image_.outgoing_start);
    // Connecting computes the segment size, and would assume 536 bytes.
    set_tcp(socket_, TCP_MAXSEG, std::clamp<uint32_t>(image_.largest_segment, 88, kLargestUserSegment));
    const sockaddr_storage local = name_to_bind(socket_, flow_).name(image_.family);
    const sockaddr_storage remote = flow_.remote.name(image_.family);
    // EINVAL: the program bound the socket itself, and it has stayed bound.
    if (bind(socket_, reinterpret_cast<const sockaddr*>(&local), sizeof local) != 0 && errno != EINVAL) {
      base::fail_errno("cannot bind to {} again", flow_.local.text());
    }
    base::check(connect(socket_, reinterpret_cast<const sockaddr*>(&remote), sizeof remote),
                "cannot connect to {} again", flow_.remote.text());
    set_tcp(socket_, TCP_MAXSEG, 0);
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
    const std::string_view bytes = image_.received;
    const size_t mark = image_.urgent && !urgent_was_refused() ? image_.urgent->offset : bytes.npos;
    set_tcp(socket_, TCP_REPAIR_QUEUE, TCP_RECV_QUEUE);
    if (needs_segment(bytes)) {
      receive(bytes, mark);
    } else if (mark == bytes.npos) {
      write(bytes);
    } else {
      write(bytes.substr(0, mark));
      receive_one({.flags = Segment::kUrgent | Segment::kAck, .urgent_byte = bytes[mark]});
      write(bytes.substr(mark + 1));
    }
    if (char byte = 0; mark != bytes.npos && !image_.urgent->unread)
      recv(socket_, &byte, 1, MSG_OOB | MSG_DONTWAIT);
    if (restore_windows() != received_end_) throw SegmentTaken();
    if (image_.fin_received && by_segments_) restore_fin();
  }

  // A map can take the socket at any moment, and its program could give a `write` to the peer.
  [[nodiscard]] bool needs_segment(std::string_view bytes) const {
    return with_bytes_ && !bytes.empty() && machine_may_have_socket_map();
  }

  // The urgent byte is at `mark`, if that is among the bytes.
  void receive(std::string_view bytes, size_t mark) {
    for (size_t at = 0; at < bytes.size(); at += kLargestPayload) {
      receive_piece({bytes.substr(at, kLargestPayload), mark >= at ? mark - at : bytes.npos});
      if (get_option<tcp_info>(socket_, IPPROTO_TCP, TCP_INFO).tcpi_data_segs_in != 1 + at / kLargestPayload)
        throw SegmentTaken();
    }
    acknowledge_now();
  }

  void receive_piece(Payload piece) {
    const uint32_t first = restore_windows();
    auto window = get_option<tcp_repair_window>(socket_, IPPROTO_TCP, TCP_REPAIR_WINDOW);
    window.rcv_wnd += kLargestPayload;
    set_option(socket_, IPPROTO_TCP, TCP_REPAIR_WINDOW, window);
    inject(
        {.flags = Segment::kAck, .sequence = first, .acknowledged = image_.outgoing_start},
        [&] { return end_of(socket_, TCP_RECV_QUEUE) != first; }, piece);
  }

  void restore_fin() {
    receive_one({.flags = Segment::kFin | Segment::kAck});
    acknowledge_now();
  }

  // The guard must drop the acknowledgement, which a peer that closed long ago would answer with a reset. The
  // kernel puts that off, unless more than a segment seems to be unacknowledged.
  void acknowledge_now() {
    constexpr uint32_t kThisOnce = 2;
    auto window = get_option<tcp_repair_window>(socket_, IPPROTO_TCP, TCP_REPAIR_WINDOW);
    window.rcv_wup -= kLargestPacket;
    window.rcv_wnd += kLargestPacket;
    set_option(socket_, IPPROTO_TCP, TCP_REPAIR_WINDOW, window);
    set_tcp(socket_, TCP_QUICKACK, kThisOnce);
    // If it had gone already, the window would stay moved, and the peer's keepalives would get no answer.
    restore_windows();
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

  // That leaves ECONNABORTED. After a FIN, reads must reach the end of the stream instead.
  void abort() const {
    Diag diag;
    const auto found = diag.find(flow_, get_option<uint64_t>(socket_, SOL_SOCKET, SO_COOKIE));
    if (!found || !diag.destroy(*found)) base::fail("cannot close the socket again");
    if (image_.error == 0 || image_.fin_received) get_option(socket_, SOL_SOCKET, SO_ERROR);
  }

  // The kernel as a rule handles the segment before the call returns, but may defer it under load.
  template <typename Condition>
  void inject(Segment segment, const Condition& arrived, Payload payload = {}) {
    segment.window = std::min<uint32_t>(image_.window.snd_wnd >> image_.send_scale, UINT16_MAX);
    try {
      deliver_from_peer(flow_.reversed(), segment, get_option(socket_, SOL_SOCKET, SO_BINDTOIFINDEX),
                        payload);
    } catch (const std::system_error&) {
      payload.bytes.empty() ? throw SegmentLost() : throw BytesLost();
    }
    const int most_ms = !image_.urgent && LossyNamespaces<SegmentLost>::has(socket_)
                            ? kHopelessSegmentMilliseconds
                            : kSegmentMilliseconds;
    for (int waited_ms = 0; !arrived(); ++waited_ms) {
      if (payload.bytes.empty() && waited_ms == most_ms) throw SegmentLost();
      if (!payload.bytes.empty() && waited_ms == kPayloadMilliseconds) throw BytesLost();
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
  bool by_segments_;
  bool with_bytes_;
  uint32_t received_end_;  // a FIN that is not restored has still taken its sequence number
};

void build(int socket, const Image& image, const std::function<void()>& leave_maps) {
  constexpr int kMostTries = 8;
  const base::Descriptor port = reserve_port(socket, image);
  Events events = LossyNamespaces<BytesLost>::has(socket) ? Events::kBySegments : Events::kWithBytes;
  for (int tries = 1;; ++tries) {
    try {
      return Builder(socket, image, events).build(leave_maps);
    } catch (const BytesLost&) {
      LossyNamespaces<BytesLost>::add(socket);
      events = Events::kBySegments;
    } catch (const SegmentLost&) {
      if (image.urgent) throw;
      LossyNamespaces<SegmentLost>::add(socket);
      events = Events::kByCalls;
    } catch (const SegmentTaken&) {
      if (tries >= kMostTries) throw;
    }
  }
}

// In repair mode a holder can bind to a port that is in use. With this filter, nothing ever reaches it there.
void deafen(int socket) {
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop_all};
  const int locked = 1;
  setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program);
  setsockopt(socket, SOL_SOCKET, SO_LOCK_FILTER, &locked, sizeof locked);
}

}  // namespace

void check_rebuildable(int socket, const Flow& flow, bool is_failing) {
  const uint8_t state = state_of(socket);
  if (is_one_of(state, {State::kSynSent, State::kSynReceived}))
    throw std::system_error(ENOTCONN, std::generic_category(), "the socket is not connected yet");
  if (get_option<std::array<char, 16>>(socket, IPPROTO_TCP, TCP_ULP)[0] != 0)
    base::fail("the socket has an upper layer, such as kernel TLS");
  if (is_in_socket_map(socket)) base::fail("the socket is in a BPF socket map");
  if (get_tcp(socket, TCP_REPAIR) != 0) base::fail("the socket is in repair mode already");
  find_route(socket, flow_to_rebuild(flow, is_failing || is_one_of(state, {State::kClosed})));
}

void rebuild(int socket, const Image& image, const std::function<void()>& leave_maps) {
  const Kept locks(socket, SOL_SOCKET, SO_BUF_LOCK);
  const Kept low_water(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT);
  set_tcp(socket, TCP_NOTSENT_LOWAT, INT32_MAX);
  // The kernel doubles a size that is set, to allow for its own overhead, and reports the doubled one.
  const int send_buffer = get_option(socket, SOL_SOCKET, SO_SNDBUF) / 2;
  const int receive_buffer = get_option(socket, SOL_SOCKET, SO_RCVBUF) / 2;
  const int receive_room =
      std::max<int>(receive_buffer, static_cast<int>(image.received.size() + image.window.rcv_wnd));
  // Small segments take several times their size.
  set_option<int>(
      socket, SOL_SOCKET, SO_SNDBUFFORCE,
      std::min<size_t>(send_buffer + 8 * (image.outgoing.size() + kLargestPacket), INT32_MAX / 2));
  set_option<int>(socket, SOL_SOCKET, SO_RCVBUFFORCE, receive_room + kLargestPacket);
  build(socket, image, leave_maps);
  // Repair mode belongs to the socket, so its holders could use it too. That is over now.
  if (get_tcp(socket, TCP_REPAIR) != 0 || flow_of(socket) != flow_to_rebuild(image.flow, image.closed) ||
      is_one_of(state_of(socket), {State::kListen, State::kSynSent})) {
    base::fail("a holder has meddled with the socket");
  }
  require_no_map(socket);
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

void end_repair_mode(int socket, const Endpoint& local) {
  // A listener cannot leave repair mode, and a holder may keep making the socket one.
  while (get_tcp(socket, TCP_REPAIR) != 0 && !leave_repair_mode(socket)) {
    deafen(socket);
    disconnect(socket);
  }
  const Endpoint now = local_end_of(socket);
  if (now.port != local.port || (now.address != local.address && !is_wildcard(now.address))) deafen(socket);
}

void abandon(int socket) {
  disconnect(socket);
  if (!is_in_socket_map(socket)) return;
  // A read then looks for the error only once the map's queue is empty and the socket is shut.
  std::vector<char> bytes(kLargestPacket);
  while (polls(socket, POLLIN) && recv(socket, bytes.data(), bytes.size(), MSG_DONTWAIT) > 0) {
  }
  if (polls(socket, POLLERR)) shutdown(socket, SHUT_RD);
}

}  // namespace nearwire::sockets
