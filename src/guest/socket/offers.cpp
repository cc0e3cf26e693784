#include "guest/socket/offers.hpp"

#include <fcntl.h>
#include <linux/tcp.h>

#include <algorithm>
#include <bit>
#include <new>
#include <span>

#include "guest/link/session.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/option_list.hpp"
#include "guest/socket/payoff.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/socket/records.hpp"
#include "guest/socket/rerouting.hpp"
#include "guest/socket/room.hpp"
#include "guest/sys/marks.hpp"
#include "guest/sys/proc.hpp"

namespace nearwire::guest {

bool eager;
bool every_call_waits;
bool waits_are_patient;

namespace {

using wire::Reason;

constexpr int64_t kFirstRetry = 2 * kMillisecond;
constexpr uint32_t kRefusalsPerDoubling = 4;
constexpr uint32_t kMostDoublings = 10;
constexpr int64_t kEagerWait = 30 * kMillisecond;
constexpr int64_t kPatientWait = 20 * kSecond;

constexpr int kTokenIndexBits = 16;
static_assert(wire::Mailbox::kSockets == 1U << kTokenIndexBits);

Atomic<bool> has_foreign_epoll_set;
uint64_t offers_made;

// A listener moves the levels to memory that its children share.
Levels own_levels;
Atomic<Levels*> shared_levels;

constinit Prospects prospects[256]{};  // by service
// Those of the first listener share the page of small variables, so that a fork copies no page for them.
constinit Prospects of_first_listener{};
Atomic<uint8_t> first_listeners_service;

Prospects& prospects_of(uint8_t service) {
  return service != 0 && service == first_listeners_service.load() ? of_first_listener : prospects[service];
}

Levels& levels() {
  Levels* shared = shared_levels.load();
  return shared != nullptr ? *shared : own_levels;
}

uint8_t service_number(const unsigned char* bytes, size_t size) {
  uint32_t hash = 0;
  for (const unsigned char byte : std::span(bytes, size)) hash = (hash + byte) * 0x9e3779b1;
  return static_cast<uint8_t>(1 + (hash >> 16) % 255);
}

// A process that was given its connection may have been started for that alone, and end with it.
bool is_in_process_of_its_own(const Socket& socket) {
  return socket.holders.was_ever_shared() && !has_agent();
}

uint32_t points_to_offer(const Socket& socket) {
  return Levels::points_to_offer(levels().of(socket.offering.service), !live_mappings.empty());
}

uint64_t ring_points(const Socket& socket) {
  return uint64_t{socket.in.ring_calls} + socket.out.ring_calls +
         (socket.in.ring_bytes + socket.out.ring_bytes) / kBytesPerPoint;
}

// How many have been made since the last slow call.
uint32_t take_direct_calls(Socket& socket) {
  const auto allowed = static_cast<int32_t>(std::exchange(socket.offering.direct_calls, 0));
  return allowed - std::clamp(socket.direct_calls_left, 0, allowed);
}

int64_t milliseconds_now() {
  return rough_now() / kMillisecond;
}

// NEARWIRE_EAGER asks for rings whether or not they pay.
uint32_t gap_of(const Socket& socket, int64_t now = milliseconds_now()) {
  return eager ? 0 : socket.offering.pace.gap(socket.offering.traffic + ring_points(socket), now);
}

void join_service(Socket& socket, uint8_t service) {
  socket.offering.service = service;
  if (socket.offering.pace.has_begun()) return;
  const int64_t now = milliseconds_now();
  socket.offering.pace.begin(now);
  prospects_of(service).note_opening(now);
}

void leave_service(const Offering& offering) {
  const int64_t now = milliseconds_now();
  if (offering.pace.has_begun()) prospects_of(offering.service).note_end(offering.pace.age(now), now);
}

// Once a connection has been offered, it is known to last.
bool has_enough_traffic(const Socket& socket) {
  const Offering& offering = socket.offering;
  return offering.cookie != 0 || offering.cost != 0 || offering.traffic >= points_to_offer(socket);
}

void add_traffic(Socket& socket, uint64_t points) {
  Offering& offering = socket.offering;
  offering.traffic = std::min<uint64_t>(offering.traffic + points, UINT16_MAX);
  if (points == 0 || !socket.is(State::kFresh)) return;
  join_service(socket, offering.service);  // if another process dialled or accepted it
  const int64_t now = milliseconds_now();
  offering.pace.add(std::min<uint64_t>(points, UINT16_MAX), now);
  const bool is_too_quiet =
      has_enough_traffic(socket) &&
      prospects_of(offering.service).is_too_quiet(gap_of(socket, now), offering.pace.age(now));
  if (std::exchange(offering.is_too_quiet, is_too_quiet) || !is_too_quiet) return;
  record_of(socket).replace_reason(Reason::kLittleTraffic, Reason::kTooQuiet);
}

// A session begins with the first write, so that the agent can count the process's bytes. But it costs more
// than a short connection does.
bool wants_session(const Socket& socket) {
  return !socket.holders.was_ever_shared() && session_is_due();
}

// A program that was given its connection may end with it, and no level outlives that program. So it calls
// the agent only once such connections have been busy, as a worker's soon are.
bool is_busy_with_given_sockets(const Socket& socket, uint64_t points) {
  constexpr uint64_t kBusy = 1024;
  static constinit Atomic<uint64_t> given_traffic;
  return socket.holders.has_changed_hands() && session_is_due() &&
         given_traffic.fetch_add(points) + points >= kBusy;
}

void note_cost_of_session(Socket& socket) {
  Offering& offering = socket.offering;
  offering.level = levels().of(offering.service);
  offering.cost = kPointsForChannel;
  offering.is_on_trial = true;
  levels().put_on_trial(offering.service, sys(SYS_getpid), rough_now(), is_alive);
}

void end_trial(Offering& offering) {
  if (std::exchange(offering.is_on_trial, false)) levels().end_trial(offering.service, sys(SYS_getpid));
}

void open_account(Socket& socket) {
  Offering& offering = socket.offering;
  offering.level = levels().of(offering.service);
  offering.cost = live_mappings.empty() ? kPointsForChannel : kPointsForSlot;
}

// NEARWIRE_EAGER must not slow a proxy that makes a connection for each request. So a process whose offers
// keep losing leaves its non-blocking sockets to the usual rule for a while.
class EagerLosses {
 public:
  void add() {
    if (rough_now() >= until_.load()) {
      until_.store(rough_now() + kSecond);
      count_.store(0);
    }
    if (count_.fetch_add(1) + 1 == kMostInASecond) until_.store(rough_now() + kPause);
  }
  [[nodiscard]] bool are_too_many() const {
    return count_.load() >= kMostInASecond && rough_now() < until_.load();
  }

 private:
  static constexpr uint32_t kMostInASecond = 64;
  static constexpr int64_t kPause = 10 * kSecond;
  Atomic<int64_t> until_;
  Atomic<uint32_t> count_;
};

constinit EagerLosses eager_losses;

bool is_nonblocking(const Socket& socket) {
  return (sys(SYS_fcntl, socket.descriptor, F_GETFL) & O_NONBLOCK) != 0;
}

bool wants_slot(const Socket& socket) {
  const State state = socket.state.load();
  return (state == State::kFresh || state == State::kOffered) && process_barrier() == Reason::kNone &&
         socket.descriptor >= 0 && !(has_foreign_epoll_set.load() && socket.holders.may_be_shared());
}

bool offer_is_due(const Socket& socket) {
  return socket.is(State::kFresh) && !socket.offering.is_too_quiet && wants_slot(socket) &&
         (eager || has_agent() || !socket.holders.has_changed_hands()) &&
         rough_now() >= std::max(socket.offering.not_before, socket.offering.retry_at);
}

bool read_endpoint(long call, int descriptor, wire::Endpoint& endpoint) {
  union {
    sockaddr_in v4;
    sockaddr_in6 v6;
  } address{};
  socklen_t length = sizeof address;
  if (sys(call, descriptor, &address, &length) != 0) return false;
  endpoint.port = __builtin_bswap16(address.v4.sin_port);
  if (address.v4.sin_family == AF_INET6) {
    __builtin_memcpy(endpoint.address, &address.v6.sin6_addr, sizeof endpoint.address);
  } else {
    endpoint.address[10] = endpoint.address[11] = 0xff;
    __builtin_memcpy(endpoint.address + 12, &address.v4.sin_addr, sizeof address.v4.sin_addr);
  }
  return true;
}

// The wait doubles slowly, so that a socket is back soon after a short-lived child has gone.
void back_off(Socket& socket, Reason reason) {
  Offering& offering = socket.offering;
  const uint32_t doublings = offering.refusals / kRefusalsPerDoubling;
  if (doublings < kMostDoublings) ++offering.refusals;
  offering.refusal = static_cast<uint8_t>(reason);
  offering.retry_at = rough_now() + (kFirstRetry << doublings);
  advance(socket, Event::kOfferEnds);
  record_of(socket).set_reason(reason);
}

// A connection that was refused during a slow login may then turn to bulk. Each doubling of its bytes ends
// the wait, which costs a socket that is shared for good only a few more offers.
void hurry_if_busy(Offering& offering, size_t bytes) {
  const uint64_t before = offering.tcp_bytes / kBytesPerPoint;
  offering.tcp_bytes += bytes;
  if (std::bit_width(offering.tcp_bytes / kBytesPerPoint) > std::bit_width(before)) offering.retry_at = 0;
}

void offer(Socket& socket) {
  wire::Offer message{};
  if (!offer_is_due(socket) || !begin_session() ||
      !read_endpoint(SYS_getpeername, socket.descriptor, message.remote)) {
    return;
  }
  socket.offering.peer_hash = wire::hash_of_address(message.remote.address);
  // To the socket it is all one whether the agent keeps its offer, or the guest does.
  if (is_far(socket.offering.peer_hash)) {
    socket.offering.token = 0;
    advance(socket, Event::kOffer);
    return;
  }
  if (is_rerouted(socket)) return bar_from_rings(socket, Reason::kRerouted);
  const Census census = socket.holders.census(socket.descriptor);
  if (census == Census::kBeyondProof) return bar_from_rings(socket, Reason::kShared);
  if (census == Census::kShared) return back_off(socket, Reason::kForked);
  if (!read_endpoint(SYS_getsockname, socket.descriptor, message.local) ||
      !get_option(socket.descriptor, SOL_SOCKET, SO_COOKIE, message.cookie)) {
    return;
  }
  get_option(socket.descriptor, SOL_SOCKET, SO_BINDTOIFINDEX, message.interface);
  message.flags = eager ? wire::Offer::kWithinVm : 0;
  message.token = (++offers_made << kTokenIndexBits) | socket.index();
  message.descriptor = socket.descriptor;
  message.references = socket.holders.claim(socket, census);
  message.gap = gap_of(socket);
  message.siblings = std::clamp(prospects_of(socket.offering.service).connections() - 1, 0, UINT8_MAX);
  message.lane = socket.offering.lane;
  if (!session_has_room_for_offer() || !send_to_agent(message))
    return back_off(socket, Reason::kLittleTraffic);
  if (socket.offering.cookie == 0 && socket.offering.cost == 0) open_account(socket);
  socket.offering.token = message.token;
  socket.offering.cookie = message.cookie;
  advance(socket, Event::kOffer);
}

// Brings back the connections that a migration took off their rings, without waiting for each to be used. Its
// first request would otherwise go over TCP, and with thousands of connections that are each used every few
// seconds, that is much of the traffic. A slot shows that a peer is here, so it prompts offers for some
// others to that address. Each of those prompts more, so the search gathers speed until the agent sets its
// pace.
class Reunion {
 public:
  void note_parted(Socket& socket) { parted_ += std::exchange(socket.offering.was_parted, true) ? 0 : 1; }

  void prompt_others(const Socket& attached) {
    constexpr uint32_t kMostPrompted = 16;
    constexpr uint32_t kMostSearched = 256;
    const uint32_t count = sockets.count();
    uint32_t prompted = 0;
    for (uint32_t left = std::min(count, kMostSearched); left > 0 && parted_ > 0 && prompted < kMostPrompted;
         --left) {
      if (++cursor_ >= count) start_round();
      Socket& socket = *sockets.at(cursor_);
      if (!socket.offering.was_parted) continue;
      if (socket.is(State::kFresh) && socket.offering.peer_hash != attached.offering.peer_hash) {
        ++passed_over_;
        continue;
      }
      if (!session_has_room_for_offer()) return;
      // One that then carries nothing is not prompted again.
      socket.offering.was_parted = false;
      --parted_;
      prompted += socket.is(State::kFresh) ? 1 : 0;
      offer(socket);
    }
  }

 private:
  // A socket that was closed and made anew has left the count too high. After a whole round it is known.
  void start_round() {
    if (parted_at_round_ == parted_) parted_ = passed_over_;
    parted_at_round_ = parted_;
    cursor_ = passed_over_ = 0;
  }

  uint32_t parted_ = 0;
  uint32_t cursor_ = 0;
  uint32_t passed_over_ = 0;
  uint32_t parted_at_round_ = 0;
};

constinit Reunion reunion;

Socket* offered_socket(uint64_t token) {
  Socket* socket = sockets.at(token % wire::Mailbox::kSockets);
  return socket != nullptr && socket->is(State::kOffered) && socket->offering.token == token ? socket
                                                                                             : nullptr;
}

// Such a connection meets no new firewall when its VM migrates.
bool is_within_vm(int descriptor) {
  wire::Endpoint own{};
  wire::Endpoint peer{};
  return read_endpoint(SYS_getsockname, descriptor, own) &&
         read_endpoint(SYS_getpeername, descriptor, peer) &&
         std::ranges::equal(own.address, peer.address,
                            [](uint8_t one, uint8_t other) { return one == other; });
}

void ask_for_probe_if_quiet(const Socket& socket, uint32_t settled_ms) {
  constexpr uint32_t kLongestJiffy = 10;  // no migration is over so soon
  const uint32_t quiet_ms = std::max(settled_ms, 2 * kLongestJiffy) - kLongestJiffy;
  tcp_info info{};
  if (socket.holders.dials() && get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info) &&
      std::max(info.tcpi_last_data_sent, info.tcpi_last_ack_recv) >= quiet_ms &&
      !is_within_vm(socket.descriptor))
    send_to_agent(wire::Probe{.side = socket.side, .slot = socket.slot_index, .channel = socket.mapping->id});
}

bool tries_slot(Socket& socket, Mapping& mapping, const wire::Attach& message) {
  if (needs_kernel(socket.descriptor)) bar_from_rings(socket, Reason::kSocketOption);
  socket.options.reports_queue = reports_queue(socket.descriptor);
  socket.flow.reading_lead.note_restore(message.restore);
  socket.flow.writing_lead.note_restore(message.restore);
  if (!wants_slot(socket) || !socket.holders.confirm_alone(socket)) return false;
  if (!take_slot(socket, mapping, message.slot))
    return remove_lasting_marks(socket.descriptor, wire::kSlotMarks), false;
  socket.offering.tcp_bytes = socket.offering.retry_at = socket.offering.refusals = 0;
  prospects_of(socket.offering.service).note_slot();
  ask_for_probe_if_quiet(socket, message.settled_ms);
  return true;
}

template <typename IsOver>
void wait_eagerly(IsOver is_over) {
  const int64_t until = rough_now() + (waits_are_patient ? kPatientWait : kEagerWait);
  for (; rough_now() < until && !signal_is_held(); nap(20 * kMicrosecond)) {
    handle_agent_notices();
    if (is_over()) return;
  }
}

void await_room_for_burst(Mapping& mapping) {
  const channel::Header& header = mapping.shared->header;
  wait_eagerly([&] {
    if (header.block_limit.load() * channel::kBlockBytes >= kRingBytes) return true;
    ask_for_more_room(mapping, kRingBytes);
    return false;
  });
}

}  // namespace

void close_account_if_paid(Socket& socket) {
  Offering& offering = socket.offering;
  if (offering.cost == 0 || ring_points(socket) < offering.cost) return;
  offering.cost = 0;
  end_trial(offering);
  levels().note_gain(offering.service, offering.level);
}

// The direct path sees no sizes, so a socket that has yet to be offered takes the slow path every so often.
// Another thread may be changing the state, so no allowance is for ever.
void allow_direct_calls(Socket& socket) {
  constexpr uint32_t kWithNothingToDo = 1024;
  constexpr uint32_t kBetweenLooks = 15;
  close_account_if_paid(socket);
  if (socket.path != Path::kDirect || socket.error.load() != 0) return;
  Offering& offering = socket.offering;
  // If this call moved no bytes, it has counted no direct calls and made no offer. A loop that always finds
  // its socket empty at the slow call must not be missed.
  add_traffic(socket, take_direct_calls(socket));
  const bool has_tried = std::exchange(offering.has_tried, false);
  uint32_t calls = kWithNothingToDo;
  if (socket.is(State::kFresh) && wants_slot(socket)) {
    // The call that makes up the points must be a slow one. If that one moved no bytes, the next is slow too.
    const uint32_t lacking = has_enough_traffic(socket) ? 0 : points_to_offer(socket) - offering.traffic;
    const bool is_due = lacking <= 1 && offer_is_due(socket) && !has_tried;
    const uint32_t while_quiet = (prospects[offering.service].was_refused() ? 4 : 1) * kBetweenLooks;
    calls = is_due || wants_session(socket) ? 0
            : lacking > 0                   ? std::min(lacking - 1, kBetweenLooks)
            : offering.is_too_quiet         ? while_quiet
                                            : kBetweenLooks / 2;
  }
  if (eager && !offering.was_awaited) calls = 0;
  offering.direct_calls = calls;
  socket.direct_calls_left = static_cast<int32_t>(calls);
}

void note_destination(Socket& socket, const void* address, size_t size) {
  join_service(socket, service_number(static_cast<const unsigned char*>(address), size));
  allow_direct_calls(socket);
}

void note_listener(Socket& socket, const Socket& listener) {
  join_service(socket, listener.offering.service);
  socket.options.receive_timeout_is_past = listener.options.receive_timeout_is_past;
  socket.options.send_timeout_is_past = listener.options.send_timeout_is_past;
  allow_direct_calls(socket);
}

void note_foreign_epoll_set() {
  has_foreign_epoll_set.store(true);
}

void count_tcp_traffic(Socket& socket, size_t bytes, bool sent) {
  Offering& offering = socket.offering;
  if (sent) add_tcp_bytes(bytes);
  // This call stands for the direct ones before it.
  const uint64_t points = (1 + take_direct_calls(socket)) * (1 + bytes / kBytesPerPoint);
  add_traffic(socket, points);
  hurry_if_busy(offering, bytes);
  const bool due = has_enough_traffic(socket) && offer_is_due(socket);
  offering.has_tried = due;
  if (!due && !(sent && wants_session(socket)) && !is_busy_with_given_sockets(socket, points)) return;
  if (due && offering.cookie == 0 && offering.cost == 0 && is_in_process_of_its_own(socket))
    note_cost_of_session(socket);
  const Locked locked(process_lock);
  if (begin_session() && due) offer(socket);
}

void offer_eagerly(Socket& socket, int flags) {
  if (socket.offering.was_awaited || socket.is(State::kListening)) return;
  socket.offering.was_awaited = eager_losses.are_too_many() && is_nonblocking(socket);
  if (socket.offering.was_awaited) return;
  if (offer_is_due(socket)) {
    const Locked locked(process_lock);
    offer(socket);
  }
  if (socket.is(State::kFresh) || (flags & MSG_DONTWAIT) != 0) return;
  socket.offering.was_awaited = true;
  if (!every_call_waits && is_nonblocking(socket)) return;
  wait_eagerly([&] {
    if (!socket.is(State::kRing)) return !socket.is(State::kOffered);
    // Once the peer has used TCP, waiting longer opens nothing.
    return writes_to_ring(socket) || poll_now(socket.descriptor, POLLIN) != 0;
  });
  if (every_call_waits && socket.is(State::kRing)) await_room_for_burst(*socket.mapping);
}

void accept_slot(const wire::Attach& message) {
  Mapping* mapping = find_mapping(message.channel, message.side);
  Socket* socket = offered_socket(message.token);
  if (socket != nullptr) note_near(socket->offering.peer_hash);
  if (mapping != nullptr && message.slot < channel::kSlots) {
    // The other side can forge this end's leaving, to have the agent give the slot out again.
    Socket* tenant = mapping->sockets.at(message.slot);
    if (tenant != nullptr) end_rings(*tenant, Cause::kNonsense);
    if (tenant == nullptr && socket != nullptr && tries_slot(*socket, *mapping, message))
      return reunion.prompt_others(*socket);
    for (channel::Ring& ring : mapping->shared->slots[message.slot].ring) channel::seal(ring);
    mapping->shared->end(message.slot, message.side).hold.store(channel::Hold::kLeft);
  }
  if (socket != nullptr) advance(*socket, Event::kOfferEnds);
}

void accept_refusal(const wire::Refuse& message) {
  Socket* socket = offered_socket(message.token);
  if (socket == nullptr) return;
  const auto reason = static_cast<Reason>(message.reason);
  if (message.is_kept != 0) return record_of(*socket).set_reason(reason);
  if (reason == Reason::kTooQuiet)
    prospects_of(socket->offering.service).note_refusal(gap_of(*socket), message.longest_gap);
  reason == Reason::kRerouted ? bar_from_rings(*socket, reason) : back_off(*socket, reason);
}

void void_offers() {
  for (Socket& socket : sockets) {
    if (socket.is(State::kOffered)) advance(socket, Event::kOfferEnds);
  }
}

// Those that do not fit the session's queue are left to the reunion, or to their next calls.
void make_held_offers(const Arrivals& arrivals) {
  if (!arrivals.any()) return;
  bool has_room = true;
  for (Socket& socket : sockets) {
    if (!socket.is(State::kOffered) || socket.offering.token != 0 || !arrivals.has(socket.offering.peer_hash))
      continue;
    advance(socket, Event::kOfferEnds);
    has_room = has_room && session_has_room_for_offer();
    has_room ? offer(socket) : reunion.note_parted(socket);
  }
}

void begin_service(Socket& listener) {
  wire::Endpoint own{};
  read_endpoint(SYS_getsockname, listener.descriptor, own);
  listener.offering.service = service_number(reinterpret_cast<const unsigned char*>(&own), sizeof own);
  if (shared_levels.load() != nullptr) return;
  first_listeners_service.store(listener.offering.service);
  if (void* page = map_memory(sizeof(Levels), MAP_SHARED | MAP_ANONYMOUS))
    shared_levels.store(new (page) Levels(own_levels));
}

// An offer that was never answered has cost little beside a connection that went on for long.
void judge_offer(Socket& socket) {
  close_account_if_paid(socket);
  Offering& offering = socket.offering;
  end_trial(offering);
  leave_service(offering);
  if (offering.cost == 0 && offering.cookie == 0)
    return levels().note_unoffered(offering.service, offering.traffic, rough_now());
  if (offering.cost == 0 || offering.pace.age(milliseconds_now()) >= Prospects::kShortestLife) return;
  // The calls that it made while the offer stood were not counted.
  tcp_info kernels{};
  get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, kernels);
  const uint64_t segments = uint64_t{kernels.tcpi_data_segs_in} + kernels.tcpi_data_segs_out;
  if (std::max<uint64_t>(offering.traffic, segments) >= Levels::points_to_offer(Levels::kHighest, false))
    return;
  levels().note_loss(offering.service, offering.level);
  if (eager && !every_call_waits) eager_losses.add();
}

// The agent seals the header only after its recalls, and the socket may have left by then.
void note_leaving(Socket& socket) {
  const bool is_ending = socket.mapping->sealed() || socket.mapping->shared->grants.unfinished.load() != 0;
  if (is_ending && socket.in.ring.collected() != 0) reunion.note_parted(socket);
}

void expect_new_holder(Socket& socket) {
  socket.holders.disown(socket.descriptor);
  bar_from_rings(socket, socket.barrier != Reason::kNone ? socket.barrier : Reason::kShared);
}

void bar_from_rings(Socket& socket, Reason reason) {
  socket.barrier = reason;
  end_rings(socket);
  advance(socket, Event::kBar);
}

Reason reason_for_tcp(const Socket& socket) {
  if (socket.is(State::kRing)) return Reason::kNone;
  if (socket.barrier != Reason::kNone) return socket.barrier;
  if (socket.offering.found_no_bells && !socket.is(State::kOffered)) return Reason::kManyPollers;
  if (socket.is(State::kOffered)) return Reason::kOffered;
  return socket.offering.is_too_quiet ? Reason::kTooQuiet : Reason::kLittleTraffic;
}

}  // namespace nearwire::guest
