#include "guest/socket/offers.hpp"

#include <netinet/in.h>

#include <algorithm>
#include <bit>

#include "guest/link/session.hpp"
#include "guest/process/witness.hpp"
#include "guest/socket/attachment.hpp"
#include "guest/socket/options.hpp"
#include "guest/socket/reunion.hpp"
#include "guest/wait/epoll_sharing.hpp"

namespace nearwire::guest {

bool eager;

namespace {

using wire::Reason;

// Traffic is a point a call, and one more for each kBytesPerPoint. A connection that serves one request stays
// under the threshold, and so costs nothing.
constexpr uint32_t kTrafficToOffer = 6;
constexpr size_t kBytesPerPoint = 32768;

constexpr int64_t kFirstRetry = 2 * kMillisecond;
constexpr uint32_t kRefusalsPerDoubling = 4;
constexpr uint32_t kMostDoublings = 10;
constexpr int64_t kBetweenHearings = 100 * kMicrosecond;
constexpr int64_t kEagerWait = 30 * kMillisecond;

// For a descriptor to get from the guest's last sight of it to where the agent's search for holders finds it.
constexpr int64_t kHandOver = 20 * kMillisecond;

constexpr int kTokenIndexBits = 16;
static_assert(wire::Mailbox::kSockets == 1U << kTokenIndexBits);

Atomic<uint32_t> epoch;  // offers carry this plus 1
Atomic<bool> has_foreign_epoll_set;
uint32_t children;
uint32_t children_starting;
uint32_t children_at_birth;
uint32_t children_before_witness;
Atomic<int64_t> next_hearing;
uint64_t offers_made;

bool is_offered(const Socket& socket) {
  return socket.offering.epoch == epoch.load() + 1;
}

bool wants_slot(const Socket& socket) {
  if (socket.offering.inherited && has_foreign_epoll_set.load()) return false;
  return socket.offering.barrier == Reason::kNone && process_barrier() == Reason::kNone &&
         socket.slot.load() == nullptr && socket.residue.load() == nullptr && socket.descriptor >= 0;
}

bool offer_is_due(const Socket& socket) {
  return !is_offered(socket) && wants_slot(socket) &&
         rough_now() >= std::max(socket.offering.not_before, socket.offering.retry_at);
}

// A second request shows that the connection is kept. In a process that has channels, a slot costs little.
void count_turn(Socket::Offering& offering, bool sent) {
  constexpr uint8_t kSecondRequest = 3;
  if (offering.traffic >= kTrafficToOffer || (offering.turns > 0 && offering.sent_last == sent)) return;
  offering.sent_last = sent;
  if (++offering.turns >= kSecondRequest && !live_mappings.empty()) offering.traffic = kTrafficToOffer;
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

void back_off(Socket& socket) {
  Socket::Offering& offering = socket.offering;
  offering.epoch = 0;
  // Doubling slowly, so that a socket is back soon after a short-lived child has gone.
  const uint32_t doublings = std::min(offering.refusals++ / kRefusalsPerDoubling, kMostDoublings);
  offering.retry_at = rough_now() + (kFirstRetry << doublings);
}

// A connection that was refused during a slow login may then turn to bulk. Each doubling of its bytes ends
// the wait, which costs a socket that is shared for good only a few more offers.
void hurry_if_busy(Socket::Offering& offering, size_t bytes) {
  const uint64_t before = offering.tcp_bytes / kBytesPerPoint;
  offering.tcp_bytes += bytes;
  if (std::bit_width(offering.tcp_bytes / kBytesPerPoint) > std::bit_width(before)) offering.retry_at = 0;
}

// Whether just one child has been made since the socket was this process's alone. A child counts twice.
bool is_shared_by_one_fork(const Socket& socket) {
  return !socket.offering.inherited && socket.offering.children + 2 == children && children_starting == 0;
}

// The other holders may have changed its options. A connection reads them as it takes a slot, and a listener
// only for as long as it may be shared.
void end_sharing(Socket& socket) {
  if (socket.listening) {
    const BothLocked locked(socket);
    load_read_options(socket);
  }
  socket.offering.children = children;
  socket.offering.inherited = false;
  socket.offering.retry_at = socket.offering.refusals = socket.offering.epoch = 0;
}

// Whether it was the parent's alone until this process was born.
bool came_from_parent(const Socket& socket) {
  return !socket.offering.inherited && socket.offering.children + 2 == children_at_birth;
}

bool has_connection_from_parent() {
  return std::any_of(sockets.begin(), sockets.end(), [](const Socket& socket) {
    return socket.kind == File::Kind::kSocket && !socket.listening && came_from_parent(socket);
  });
}

// Once the parent has let go, only this process's own children can share the socket. Changed registrations
// are looked into only for a socket that may be shared.
void consult_parent(Socket& socket) {
  if (!came_from_parent(socket) || !parent_has_released(children_at_birth, sockets.index_of(socket)) ||
      an_epoll_set_has_changed_elsewhere()) {
    return;
  }
  socket.offering.children = children_at_birth;
  if (children == children_at_birth) end_sharing(socket);
}

// If the last child is gone, a socket that no other could have got is this process's alone again.
void consult_witness() {
  if (!has_witness() || children_starting != 0 || hear_witness() != Testimony::kGone) return;
  if (children != children_before_witness + 2 || an_epoll_set_has_changed_elsewhere()) return;
  for (Socket& socket : sockets) {
    consult_parent(socket);
    const Socket::Offering& offering = socket.offering;
    if (!offering.inherited && offering.children >= children_before_witness && offering.children != children)
      end_sharing(socket);
  }
}

void consult_witness_now_and_then() {
  const int64_t now = rough_now();
  if (now < next_hearing.load()) return;
  next_hearing.store(now + kBetweenHearings);
  const Locked locked(process_lock);
  consult_witness();
}

void offer(Socket& socket) {
  if (!begin_session() || !offer_is_due(socket)) return;
  consult_parent(socket);
  const bool child_has_it = child_holds_everything() && socket.offering.children <= children_before_witness;
  if (child_has_it || is_awaited_elsewhere(socket)) {
    back_off(socket);
    return record_of(socket).reason.store(static_cast<uint32_t>(Reason::kShared));
  }
  wire::Offer message{};
  if (!read_endpoint(SYS_getpeername, socket.descriptor, message.remote) ||
      !read_endpoint(SYS_getsockname, socket.descriptor, message.local) ||
      !get_option(socket.descriptor, SOL_SOCKET, SO_COOKIE, message.cookie)) {
    return;
  }
  message.flags =
      (may_be_shared(socket) ? wire::Offer::kMayBeShared : 0) | (eager ? wire::Offer::kWithinVm : 0);
  message.token = (++offers_made << kTokenIndexBits) | sockets.index_of(socket);
  message.descriptor = socket.descriptor;
  message.descriptor_count = socket.descriptor_count;
  message.lane = socket.offering.lane;
  if (!session_has_room_for_offer() || !send_to_agent(message)) return back_off(socket);
  socket.offering.token = message.token;
  socket.offering.cookie = message.cookie;
  socket.offering.epoch = epoch.load() + 1;
  note_offered(socket, message.remote);
  fill_record(socket);
}

// False if no more should be made for now.
bool offer_unasked(Socket& socket) {
  if (!session_has_room_for_offer()) return false;
  if (socket.kind == File::Kind::kSocket && socket.offering.traffic >= kTrafficToOffer) offer(socket);
  return true;
}

Socket* offered_socket(uint64_t token) {
  Socket* socket = sockets.at(token % wire::Mailbox::kSockets);
  const bool current =
      socket != nullptr && socket->kind == File::Kind::kSocket && socket->offering.token == token;
  return current && is_offered(*socket) ? socket : nullptr;
}

bool ring_is_open(Socket& socket) {
  const Locked locked(socket.out.lock);
  return socket.slot.load() != nullptr && socket.out.ring.open(socket.out.tcp.bytes);
}

}  // namespace

bool is_worth_steps(const Socket& socket, size_t bytes) {
  constexpr uint64_t kMostBytesInSteps = 64 << 20;
  return bytes >= 2 * kStepBytes && socket.offering.tcp_bytes < kMostBytesInSteps && wants_slot(socket);
}

void count_tcp_traffic(Socket& socket, size_t bytes, bool sent) {
  if (sent) add_tcp_bytes(bytes);
  uint32_t& traffic = socket.offering.traffic;  // threads may lose each other's points, which does no harm
  if (traffic < kTrafficToOffer) traffic += 1 + bytes / kBytesPerPoint;
  hurry_if_busy(socket.offering, bytes);
  if (has_witness() && may_be_shared(socket)) consult_witness_now_and_then();
  count_turn(socket.offering, sent);
  const bool due = (traffic >= kTrafficToOffer || eager) && offer_is_due(socket);
  // A session begins with the first write, so that the agent can count the process's bytes.
  if (!due && !(sent && session_is_due())) return;
  const Locked locked(process_lock);
  if (begin_session() && due) offer(socket);
}

void offer_eagerly(Socket& socket, bool wait) {
  if (socket.offering.awaited || socket.listening) return;
  {
    const Locked locked(process_lock);
    if (wants_slot(socket)) offer(socket);
  }
  if (!wait || (!is_offered(socket) && socket.slot.load() == nullptr)) return;
  socket.offering.awaited = true;
  const int64_t until = rough_now() + kEagerWait;
  for (attend(); !ring_is_open(socket) && rough_now() < until && front::this_thread().held == 0; attend()) {
    // Once the peer has used TCP, waiting longer opens nothing.
    if (poll_now(socket.descriptor, POLLIN) != 0 && socket.slot.load() != nullptr) return;
    nap(20 * kMicrosecond);
  }
}

void note_foreign_epoll_set() {
  has_foreign_epoll_set.store(true);
}

void accept_slot(const wire::Attach& message) {
  Mapping* mapping = find_mapping(message.channel, message.side);
  Socket* socket = offered_socket(message.token);
  if (socket != nullptr) socket->offering.epoch = 0;
  if (mapping == nullptr || message.slot >= channel::kSlots) return;
  // The other side can forge this end's leaving, to have the agent give the slot out again.
  if (Socket* tenant = mapping->sockets[message.slot].load()) {
    detach(*tenant, Cause::kNonsense);
    socket = nullptr;
  }
  if (socket != nullptr && wants_slot(*socket)) review_options(*socket);
  if (socket != nullptr && wants_slot(*socket) && children_starting == 0 && !is_awaited_elsewhere(*socket)) {
    const bool was_shared = may_be_shared(*socket);
    end_sharing(*socket);
    socket->offering.tcp_bytes = 0;
    attach(*socket, *mapping, message.slot);
    fill_record(*socket);
    if (was_shared) doubt_registrations(*socket);
    return prompt_others(*socket, offer_unasked);
  }
  for (channel::Ring& ring : mapping->shared->slots[message.slot].ring) channel::seal(ring);
  mapping->shared->tenancy(message.slot, message.side).state.fetch_or(channel::Tenancy::kLeft);
}

void accept_refusal(const wire::Refuse& message) {
  Socket* socket = offered_socket(message.token);
  if (socket == nullptr) return;
  back_off(*socket);
  record_of(*socket).reason.store(message.reason);
}

void offer_again_later(Socket& socket) {
  socket.offering.epoch = 0;
  socket.offering.not_before = socket.offering.retry_at = 0;
  note_detached(socket);
  fill_record(socket);
}

void void_offers() {
  epoch.fetch_add(1);
}

void child_is_starting(Child child) {
  consult_witness();
  if (child == Child::kFork) share_releases();
  // A server that only accepts and forks has made no offer, and pays nothing. An earlier child's witness
  // must never speak for this one.
  if (offers_made > 0 || has_witness() || has_connection_from_parent()) appoint_witness(child);
  children_before_witness = children;
  ++children;
  ++children_starting;
  void_offers();
}

void child_has_started(bool in_child) {
  children_starting = in_child ? 0 : children_starting - 1;
  ++children;  // for the sockets made meanwhile
  void_offers();
  if (in_child) children_at_birth = children;
  part_from_witness(in_child);
  consult_witness();
}

void begin_offering(Socket& socket, bool inherited) {
  socket.offering = {};
  socket.offering.children = children;
  socket.offering.inherited = inherited;
}

void expect_new_holder(Socket& socket) {
  socket.offering.inherited = true;
  socket.offering.epoch = 0;
  socket.offering.not_before = rough_now() + kHandOver;
}

void tell_relatives_of_close(const Socket& socket) {
  if (socket.listening || !may_be_shared(socket)) return;
  report_closing();
  if (is_shared_by_one_fork(socket) && children != children_at_birth &&
      socket.offering.barrier == Reason::kNone && process_barrier() == Reason::kNone) {
    release_to_child(children, sockets.index_of(socket));
  }
}

bool may_be_shared(const Socket& socket) {
  return socket.offering.inherited || socket.offering.children != children;
}

void bar_from_rings(Socket& socket, Reason reason) {
  socket.offering.barrier = reason;
  detach(socket);
  fill_record(socket);
}

Reason reason_for_tcp(const Socket& socket) {
  if (socket.slot.load() != nullptr) return Reason::kNone;
  if (socket.offering.barrier != Reason::kNone) return socket.offering.barrier;
  if (socket.offering.splicing.until != 0 && rough_now() < socket.offering.splicing.until)
    return Reason::kSpliced;
  return is_offered(socket) ? Reason::kOffered : Reason::kLittleTraffic;
}

}  // namespace nearwire::guest
