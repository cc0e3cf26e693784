#include "guest/socket/offers.hpp"

#include <fcntl.h>
#include <linux/tcp.h>

#include <algorithm>
#include <bit>

#include "guest/link/meeting.hpp"
#include "guest/link/session.hpp"
#include "guest/socket/claims.hpp"
#include "guest/socket/guard.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/option_list.hpp"
#include "guest/socket/passage.hpp"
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

constexpr uint32_t kLongestJiffy = 10;  // milliseconds. No migration is over so soon

constexpr int kTokenIndexBits = 16;
static_assert(wire::Mailbox::kSockets == 1U << kTokenIndexBits);

Atomic<bool> has_foreign_epoll_set;
uint64_t offers_made;

// Traffic is counted in points: one for a call, and one more for each of these bytes.
constexpr size_t kBytesPerPoint = 16384;
constexpr uint32_t kPointsOfSecondRequest = 3;
// A connection with this many is worth a word to the agent.
constexpr uint32_t kPointsForAgent = 6;
// What pays for that, and for a claim. A thread that sleeps for one socket saves less with each call. The
// measurements are in journal/short-connections.md.
constexpr uint32_t kPointsToRepayAgent = 64;
constexpr uint32_t kPointsToRepayClaim = 13;
constexpr uint32_t kPointsToRepayBlockingClaim = 40;
// A peer that has not signed by then has no guest, or makes no calls. An offer waits for it at no cost.
constexpr uint32_t kPointsForNamelessPeer = 1536;
// So many calls are slow after each new reason to seek a slot. Ever fewer of the later ones are.
constexpr uint8_t kFirstSlowCalls = 12;

// What the process has learnt from connections that closed within a second. Each lesson is soon forgotten.
class Lesson {
 public:
  [[nodiscard]] uint32_t get() const {
    return value_.load() != 0 && rough_now() < until_.load() ? value_.load() : 0;
  }
  void set(uint32_t value, int64_t until) { value_.store_release(value), until_.store_release(until); }

 private:
  Atomic<uint32_t> value_;
  Atomic<int64_t> until_;
};

// By how many points those that it dialled have fallen short of paying for a claim.
constinit Lesson shortfall{};
constexpr int64_t kMostShortfall = 1024;
// Each that troubled the agent in vain doubles the traffic that the next one needs for that.
constinit Lesson level{};
constexpr uint32_t kHighestLevel = 8;

uint32_t points_for_agent(const Socket& socket) {
  return kPointsForAgent << (socket.offering.cookie != 0 ? 0 : level.get());
}

// How many have been made since the last slow call.
uint32_t take_direct_calls(Socket& socket) {
  const auto allowed = static_cast<int32_t>(std::exchange(socket.offering.direct_calls, 0));
  return allowed - std::clamp(socket.direct_calls_left, 0, allowed);
}

void add_traffic(Offering& offering, uint64_t points) {
  count_towards_busy(points);
  offering.traffic = std::min<uint64_t>(offering.traffic + points, UINT16_MAX);
}

void seek_again(Socket& socket) {
  socket.offering.slow_calls = 0;
  socket.offering.has_asked = socket.offering.needs_agent = false;
  socket.offering.direct_calls = socket.direct_calls_left = 0;
}

// Its two ends may have been apart, so each gives the other some calls in which to sign.
void seek_afresh(Socket& socket) {
  seek_again(socket);
  socket.offering.is_old = true;
  socket.offering.traffic = 0;
}

// A session begins with the first write, so that the agent can count the process's bytes. But it costs more
// than a short connection does.
bool wants_session(const Socket& socket) {
  return !socket.holders.was_ever_shared() && session_is_due();
}

// A program that was given its connection may end with it, and so may one of a server's many children. So it
// calls the agent only once such connections have been busy, as a worker's soon are.
bool may_end_with(const Socket& socket) {
  return (socket.holders.has_changed_hands() || (socket.holders.was_ever_shared() && forks_often())) &&
         !has_agent() && !eager;
}

bool is_busy_with_given_sockets(const Socket& socket, uint64_t points) {
  const uint64_t busy = socket.holders.has_changed_hands() || forks_busily() ? 1024 : kPointsToRepayAgent;
  static constinit Atomic<uint64_t> given_traffic;
  return may_end_with(socket) && session_is_due() && given_traffic.fetch_add(points) + points >= busy;
}

bool is_nonblocking(const Socket& socket) {
  return (sys(SYS_fcntl, socket.descriptor, F_GETFL) & O_NONBLOCK) != 0;
}

// Its connections still get tickets, with which they return cheaply.
bool is_kept_on_tcp() {
  return mailbox->is_kept_on_tcp.load() != 0 && has_agent();
}

bool wants_slot(const Socket& socket) {
  const State state = socket.state.load();
  return (state == State::kFresh || state == State::kOffered) && process_barrier() == Reason::kNone &&
         !is_kept_on_tcp() && socket.descriptor >= 0 &&
         !(has_foreign_epoll_set.load() && socket.holders.may_be_shared());
}

bool must_get_busier(const Socket& socket) {
  return may_end_with(socket) || (is_too_quiet() && !eager);
}

// The socket's watches count arrivals by its slot, so they must have heard the last of the old one.
bool may_seek(const Socket& socket) {
  return socket.is(State::kFresh) && (socket.news.load() & SocketNews::kLeftSlot) == 0 &&
         wants_slot(socket) && !must_get_busier(socket) &&
         (eager || !socket.offering.needs_agent || socket.offering.traffic >= points_for_agent(socket)) &&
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

// To the socket it is all one whether the agent keeps its offer, or the guest does.
void hold_back_offer(Socket& socket) {
  socket.offering.token = 0;
  advance(socket, Event::kOffer);
}

bool has_refused_port(const Socket& socket, const wire::Endpoint& remote) {
  const auto is_refused = [](uint16_t port) {
    return mailbox->tcp_ports.has_any_of({port}) && std::ranges::count(wire::kHelpersPorts, port) == 0;
  };
  wire::Endpoint local{};
  return mailbox->refuses_ports.load() != 0 && read_endpoint(SYS_getsockname, socket.descriptor, local) &&
         (is_refused(local.port) || is_refused(remote.port));
}

void offer(Socket& socket) {
  wire::Offer message{};
  if (!begin_session() || !read_endpoint(SYS_getpeername, socket.descriptor, message.remote)) return;
  if (has_refused_port(socket, message.remote)) {
    hold_back_offer(socket);
    return record_of(socket).set_reason(Reason::kPolicy);
  }
  if (tcp_info info{}; mailbox->keeps_first_exchange.load() != 0 &&
                       get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info) &&
                       is_in_first_exchange(info.tcpi_bytes_sent, info.tcpi_bytes_received))
    return;
  ask_for_ticket(socket.descriptor, wire::Question::kWithdraw);
  socket.offering.is_old = true;
  socket.offering.peer_hash = wire::hash_of_address(message.remote.address);
  if (is_far(socket.offering.peer_hash)) return hold_back_offer(socket);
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
  message.lane = socket.offering.lane;
  if (!session_has_room_for_offer() || !send_to_agent(message))
    return back_off(socket, Reason::kLittleTraffic);
  socket.offering.token = message.token;
  socket.offering.cookie = message.cookie;
  advance(socket, Event::kOffer);
}

void note_slot(Socket& socket) {
  Offering& offering = socket.offering;
  offering.tcp_bytes = offering.retry_at = offering.waited = offering.reads_out_of_lane = 0;
  offering.is_out_of_lane = false;
  offering.is_old = true;
  offering.cookie = socket.holders.cookie();
}

void seek_slot(Socket& socket) {
  if (!may_seek(socket)) return;
  Offering& offering = socket.offering;
  const bool is_worth_agent = eager || offering.traffic >= points_for_agent(socket);
  const bool has_had_slot = offering.cookie != 0;
  const bool deserves_channel =
      is_worth_agent || has_had_slot ||
      (offering.traffic >= kPointsOfSecondRequest && has_met_anyone() && level.get() == 0);
  const Claim outcome = claim(socket, deserves_channel);
  offering.needs_agent = outcome == Claim::kNeedsAgent || (outcome == Claim::kLater && offering.peer == 0 &&
                                                           offering.traffic >= kPointsForNamelessPeer);
  // Its calls are direct for the most part, until `accept_channel`.
  if (outcome == Claim::kPostponed) offering.slow_calls = std::max(offering.slow_calls, kFirstSlowCalls);
  if (outcome == Claim::kTaken) {
    if (!may_call_unseen) socket.kernel_news.note_upkeep(ticks_now());  // the ticket has shown as much
    return note_slot(socket);
  }
  if (!has_had_slot && offering.next_level == 0 &&
      (offering.needs_agent ? is_worth_agent : deserves_channel && offering.peer != 0))
    offering.next_level = std::min(level.get() + 1, kHighestLevel);
  if (!is_worth_agent) return;
  if (offering.needs_agent) return offer(socket);
  begin_session();  // in which the reason is seen
  if (outcome == Claim::kShared) return back_off(socket, Reason::kForked);
  if (record_of(socket).reason() != Reason::kBudget) record_of(socket).set_reason(Reason::kOffered);
}

// NEARWIRE_EAGER pairs two sockets of one process, whose thread may never come to the other one.
void seek_slot_for_both(Socket& socket) {
  seek_slot(socket);
  if (!eager) return;
  for (Socket& other : sockets) {
    const bool is_peer = socket.is(State::kRing) ? other.holders.cookie() == peers_end(socket).cookie
                                                 : socket.is(State::kOffered) && !other.offering.is_old;
    if (is_peer && other.kind == File::Kind::kSocket && !other.holders.is_idle()) seek_slot(other);
  }
}

// Its calls are slow meanwhile, and its dialler may never come.
void count_call_without_dialler(Socket& socket) {
  constexpr uint8_t kMostCalls = 128;
  if (peers_end(socket).hold.load() != channel::Hold::kGranted) return void(socket.offering.refusals = 0);
  if (++socket.offering.waited < kMostCalls) return;
  const Locked locked(process_lock);
  end_rings(socket);
  if (socket.is(State::kFresh)) back_off(socket, Reason::kOffered);
}

// It may soon move on to another set. So it seeks a slot in this one's lane only once its reads over TCP have
// cost about as much as that does.
void count_read_out_of_lane(Socket& socket) {
  constexpr uint32_t kReadsForClaim = 16;
  Offering& offering = socket.offering;
  if (!offering.is_out_of_lane || socket.kernel_waiters.load() == 0 ||
      ++offering.reads_out_of_lane < (offering.needs_agent ? kPointsToRepayAgent : kReadsForClaim))
    return;
  const Locked locked(process_lock);
  offering.has_sought_lane = true;
  end_rings(socket);
}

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

// The kernel counts the handshake too, and its times are only as fine as its tick.
bool has_sent_within(const Socket& socket, uint32_t milliseconds) {
  tcp_info info{};
  return get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info) &&
         info.tcpi_last_data_sent + kLongestJiffy < std::max(milliseconds, 2 * kLongestJiffy);
}

bool tries_slot(Socket& socket, Mapping& mapping, const wire::Attach& message) {
  if (needs_kernel(socket.descriptor)) bar_from_rings(socket, Reason::kSocketOption);
  socket.flow.reading_lead.note_restore(message.restore);
  socket.flow.writing_lead.note_restore(message.restore);
  if (!wants_slot(socket) || !socket.holders.confirm_alone(socket)) return false;
  const TurnsIfFree turns(socket, kMillisecond);
  if (!turns) return remove_lasting_marks(socket.descriptor, wire::kSlotMarks), false;
  mapping.lane = static_cast<uint8_t>(socket.offering.lane);  // the agent keeps such a channel for one lane
  enter_slot(socket, mapping, message.slot);
  note_slot(socket);
  socket.offering.refusals = 0;
  begin_passage(socket, message.network_changes, eager || has_sent_within(socket, message.settled_ms));
  if (eager) ask_for_probe_if_quiet(socket, message.settled_ms);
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

// The direct path sees no sizes, so a socket that seeks a slot takes the slow path every so often. Another
// thread may be changing the state, so no allowance is for ever.
void allow_direct_calls(Socket& socket) {
  constexpr uint32_t kWithNothingToDo = 1024;
  constexpr uint32_t kBetweenLooks = 7;
  constexpr uint32_t kBeforeAgent = 15;
  constexpr uint8_t kMostBetweenLooks = 63;
  if (socket.path != Path::kDirect || socket.error.load() != 0) return;
  Offering& offering = socket.offering;
  add_traffic(offering, take_direct_calls(socket));
  const bool has_tried = std::exchange(offering.has_tried, false);
  uint32_t calls = kWithNothingToDo;
  if (socket.is(State::kFresh) && wants_slot(socket)) {
    if (offering.slow_calls < kMostBetweenLooks) ++offering.slow_calls;
    // If this call moved no bytes, it has sought nothing. A loop that always finds its socket empty at the
    // slow call must not be missed.
    const bool is_due = !has_tried && offering.traffic >= kPointsOfSecondRequest && may_seek(socket);
    const uint32_t wanted = must_get_busier(socket) ? UINT32_MAX
                            : offering.needs_agent  ? points_for_agent(socket)
                                                    : 0;
    calls = is_due || wants_session(socket)          ? 0
            : wanted > offering.traffic              ? std::min(wanted - offering.traffic - 1, kBeforeAgent)
            : offering.slow_calls <= kFirstSlowCalls ? 0
            : offering.needs_agent                   ? kBetweenLooks
                                                     : offering.slow_calls;
  }
  if (eager && !offering.was_awaited) calls = 0;
  if (calls != 0) offering.is_old = true;
  offering.direct_calls = calls;
  socket.direct_calls_left = static_cast<int32_t>(calls);
}

bool wants_ticket() {
  return eager || shortfall.get() < kMostShortfall / 2;
}

void note_opening(Socket& socket, bool may_claim) {
  socket.offering.opened_at = rough_now();
  socket.offering.needs_agent = !may_claim && !eager;
  if (!may_claim || is_too_quiet() || (!socket.holders.dials() && forks_often() && !has_agent()))
    allow_direct_calls(socket);
}

void note_listener(Socket& socket, const Socket& listener) {
  socket.offering.was_accepted = true;
  socket.options.receive_timeout_is_past = listener.options.receive_timeout_is_past;
  socket.options.send_timeout_is_past = listener.options.send_timeout_is_past;
}

void note_foreign_epoll_set() {
  has_foreign_epoll_set.store(true);
}

// A dialler has nothing to join before its acceptor has run, and needs no ring for a reply that has come.
void seek_slot_ahead(Socket& socket, Ahead ahead) {
  Offering& offering = socket.offering;
  const bool is_useful = offering.was_accepted      ? !offering.has_asked
                         : ahead == Ahead::kOfWrite ? offering.traffic == 0 || offering.has_read_tcp
                                                    : ahead == Ahead::kOfRead && offering.traffic == 0;
  if (!is_useful || !may_seek(socket)) return;
  offering.has_asked = true;
  {
    const Locked locked(process_lock);
    seek_slot(socket);
  }
  handle_agent_notices();
}

void count_tcp_traffic(Socket& socket, size_t bytes, bool sent) {
  Offering& offering = socket.offering;
  if (sent) add_tcp_bytes(bytes);
  if (!sent) offering.has_read_tcp = true;
  if (!sent && socket.is(State::kRing)) count_read_out_of_lane(socket);
  if (socket.is(State::kRing)) return count_call_without_dialler(socket);
  // This call stands for the direct ones before it.
  const uint64_t points = (1 + take_direct_calls(socket)) * (1 + bytes / kBytesPerPoint);
  add_traffic(offering, points);
  hurry_if_busy(offering, bytes);
  const bool due = (offering.is_old || offering.traffic >= kPointsOfSecondRequest) && may_seek(socket);
  offering.has_tried = due;
  const bool needs_session = (sent && wants_session(socket)) || is_busy_with_given_sockets(socket, points);
  if (!due && !needs_session) return;
  const Locked locked(process_lock);
  if (needs_session) begin_session();
  if (due) seek_slot(socket);
}

void offer_eagerly(Socket& socket, int flags) {
  if (socket.offering.was_awaited || socket.is(State::kListening)) return;
  const auto seek = [&socket] {
    if (!may_seek(socket)) return;
    const Locked locked(process_lock);
    seek_slot_for_both(socket);
  };
  const auto is_pending = [&socket] {
    return socket.is(State::kOffered) || (may_seek(socket) && !socket.offering.needs_agent);
  };
  seek();
  if ((socket.is(State::kFresh) && !is_pending()) || (flags & MSG_DONTWAIT) != 0) return;
  socket.offering.was_awaited = true;
  if (!every_call_waits && is_nonblocking(socket)) return;
  wait_eagerly([&] {
    seek();
    handle_agent_notices();
    if (!socket.is(State::kRing)) return !is_pending();
    // Once the peer has used TCP, waiting longer opens nothing.
    return writes_to_ring(socket) || poll_now(socket.descriptor, POLLIN) != 0;
  });
  if (every_call_waits && socket.is(State::kRing)) await_room_for_burst(*socket.mapping);
}

// An acceptor that is still new has no call to come before its first request.
void accept_channel(uint64_t name) {
  if (name == 0) return;
  note_met(name);
  for (Socket& socket : sockets) {
    if (socket.offering.peer != name || !socket.is(State::kFresh) || socket.holders.is_idle()) continue;
    seek_again(socket);
    if (eager || (!socket.offering.is_old && socket.offering.was_accepted)) seek_slot_for_both(socket);
  }
}

// With a reason it counts as no answer, so the process asks ever less often.
void accept_decline(const wire::Decline& message) {
  const bool invites_offers = message.reason == 0 || eager;
  if (invites_offers) note_declined(message.name);
  for (Socket& socket : sockets) {
    if (socket.offering.peer != message.name || !socket.is(State::kFresh)) continue;
    invites_offers ? seek_again(socket) : record_of(socket).set_reason(static_cast<Reason>(message.reason));
  }
}

void accept_slot(const wire::Attach& message) {
  Mapping* mapping = find_mapping(message.channel, message.side);
  Socket* socket = offered_socket(message.token);
  if (socket != nullptr) note_near(socket->offering.peer_hash);
  if (mapping != nullptr && message.slot < channel::kSlots) {
    // The other side can forge this end's leaving, to have the agent give the slot out again.
    Socket* tenant = mapping->sockets.at(message.slot);
    if (tenant != nullptr) end_rings(*tenant, Cause::kNonsense);
    if (tenant == nullptr && socket != nullptr && tries_slot(*socket, *mapping, message)) return;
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
  reason == Reason::kRerouted ? bar_from_rings(*socket, reason) : back_off(*socket, reason);
}

void void_offers() {
  for (Socket& socket : sockets) {
    if (socket.is(State::kOffered)) advance(socket, Event::kOfferEnds);
    if (socket.is(State::kFresh)) seek_afresh(socket);
  }
}

void note_arrivals(const Arrivals& arrivals) {
  forget_strangers();
  for (Socket& socket : sockets) {
    if (socket.is(State::kFresh)) seek_again(socket);
    if (!socket.is(State::kOffered) || socket.offering.token != 0 || !arrivals.has(socket.offering.peer_hash))
      continue;
    advance(socket, Event::kOfferEnds);
    seek_afresh(socket);
  }
}

void ask_for_probe_if_quiet(const Socket& socket, uint32_t settled_ms) {
  constexpr uint32_t kLongestQuietMs = 1000;
  tcp_info info{};
  if (!socket.holders.dials() || !get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info)) return;
  const uint32_t quiet_ms = std::max(info.tcpi_last_data_sent, info.tcpi_last_ack_recv);
  if (quiet_ms >= kLongestQuietMs || (quiet_ms + kLongestJiffy >= std::max(settled_ms, 2 * kLongestJiffy) &&
                                      !is_within_vm(socket.descriptor)))
    send_to_agent(wire::Probe{.side = socket.side, .slot = socket.slot_index, .channel = socket.mapping->id});
}

void judge_offer(Socket& socket) {
  constexpr uint32_t kPointsOfFirstExchange = 2;  // which leaving the slot has taken from its traffic
  Offering& offering = socket.offering;
  const uint64_t on_rings = uint64_t{socket.in.ring_calls} + socket.out.ring_calls +
                            (socket.in.ring_bytes + socket.out.ring_bytes) / kBytesPerPoint;
  const uint64_t uncounted = take_direct_calls(socket) + on_rings;
  count_towards_busy(uncounted);
  const uint64_t points = offering.traffic + uncounted + (on_rings != 0 ? kPointsOfFirstExchange : 0);
  const int64_t now = rough_now();
  const bool was_brief = now - offering.opened_at < kSecond;
  if (was_brief && on_rings < kPointsToRepayAgent && offering.next_level > level.get())
    level.set(offering.next_level, now + 10 * kSecond);
  if (!socket.holders.dials() || points == 0) return;
  const int64_t cost = !was_brief           ? 0
                       : offering.lane != 0 ? kPointsToRepayClaim
                                            : kPointsToRepayBlockingClaim;
  shortfall.set(std::clamp<int64_t>(shortfall.get() + cost - static_cast<int64_t>(points), 0, kMostShortfall),
                now + kSecond);
}

void note_leaving(Socket& socket) {
  end_passage(socket);
  seek_afresh(socket);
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
  return Reason::kLittleTraffic;
}

}  // namespace nearwire::guest
