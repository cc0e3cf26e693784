#include "guest/socket/claims.hpp"

#include <linux/tcp.h>

#include <bit>

#include "guest/link/meeting.hpp"
#include "guest/link/session.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/option_list.hpp"
#include "guest/socket/passage.hpp"
#include "guest/socket/rerouting.hpp"
#include "guest/sys/marks.hpp"
#include "protocol/channel/claim.hpp"

namespace nearwire::guest {
namespace {

using channel::kNoSlot;
using wire::Ticket;

bool has_port_for_tcp(const Ticket& ticket) {
  return mailbox->tcp_ports.has_any_of(
      {ticket.ports[0], ticket.ports[1], ticket.peers_ports[0], ticket.peers_ports[1]});
}

bool is_beyond_claims(const Socket& socket, const Ticket& ticket) {
  return ticket.cookie != socket.holders.cookie() || ticket.peers_cookie == 0 ||
         ticket.peers_name == wire::kWithdrawn || (ticket.peers_name == ticket.name && !eager) ||
         has_port_for_tcp(ticket);
}

// A slot would carry nothing, and its unanswered probe would end the whole channel.
bool is_stuck(const Socket& socket) {
  tcp_info info{};
  return socket.offering.is_old && get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info) &&
         info.tcpi_retransmits != 0;
}

// Nobody probes a connection that has no slot, so it may have met a block that gave no event. The kernel
// counts the handshake as data sent.
bool is_stale(const Socket& socket) {
  constexpr uint32_t kLongestMs = 5000;
  tcp_info info{};
  return rough_now() - socket.offering.opened_at > kSecond &&
         get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info) && info.tcpi_last_data_sent > kLongestMs;
}

void describe_end(channel::End& end, uint64_t cookie, const uint16_t (&ports)[2]) {
  end.cookie = cookie;
  end.ports[0] = ports[0];
  end.ports[1] = ports[1];
}

// The agent changes the mailbox's ports before it looks at the slots' own.
uint32_t claim_in(Mapping& mapping, uint32_t peers_desk, const Ticket& ticket) {
  channel::Channel& shared = *mapping.shared;
  // The other side can forge this end's leaving.
  const auto has_no_tenant = [&](uint32_t slot) { return mapping.sockets.at(slot) == nullptr; };
  const uint32_t slot = channel::claim_slot(mapping.view, mapping.side, ticket.cookie,
                                            {mapping.desk, peers_desk}, has_no_tenant);
  if (slot == kNoSlot) return kNoSlot;
  describe_end(shared.end(slot, mapping.side), ticket.cookie, ticket.ports);
  describe_end(shared.end(slot, 1 - mapping.side), ticket.peers_cookie, ticket.peers_ports);
  fence();
  if (!has_port_for_tcp(ticket) && channel::open_slot(shared, slot)) return slot;
  channel::vacate(shared, slot, mapping.side);
  return kNoSlot;
}

// The slot's mark comes first, since nothing may make an end give up a slot that it has joined.
class Taking {
 public:
  Taking(Socket& socket, const Ticket& ticket) : socket_(socket), ticket_(ticket) {}
  ~Taking() {
    if (is_marked_ && !socket_.is(State::kRing)) remove_lasting_marks(socket_.descriptor, wire::kSlotMarks);
  }
  Taking(const Taking&) = delete;
  Taking& operator=(const Taking&) = delete;

  // `named` has a bit for each of the peer's desks there.
  bool try_in(Mapping& mapping, uint64_t named) {
    const uint32_t slot = ticket_.has_dialled != 0 ? join(mapping, named)
                          : mark()                 ? claim_in(mapping, std::countr_zero(named), ticket_)
                                                   : kNoSlot;
    if (slot == kNoSlot) return false;
    enter_slot(socket_, mapping, slot, &ticket_);
    // A change is told to the mailbox before the channel.
    const uint32_t changes = mapping.shared->network_changes.load();
    const bool has_tried = has_tried_network(socket_, ticket_.dialled_at) && !is_stale(socket_);
    begin_passage(socket_, changes, has_tried || eager);
    if (eager && !has_tried) ask_for_probe_if_quiet(socket_, 0);
    return true;
  }

  [[nodiscard]] bool is_refused() const { return has_tried_mark_ && !is_marked_; }

 private:
  bool mark() {
    if (!std::exchange(has_tried_mark_, true)) is_marked_ = socket_.holders.confirm_alone(socket_, true);
    return is_marked_;
  }

  uint32_t join(Mapping& mapping, uint64_t named) {
    channel::Channel& shared = *mapping.shared;
    const uint32_t slot = channel::find_open_slot(shared, mapping.side, ticket_.peers_cookie);
    if (slot == kNoSlot || mapping.sockets.at(slot) != nullptr) return kNoSlot;
    const uint32_t acceptors = mapping.peers_desk_in(slot);
    // The acceptor has put in the desk of the process that its ticket named, which may be a relative. It may
    // lack the bell of another lane's.
    const uint32_t awaited = shared.desk_in(slot, mapping.side);
    const bool is_expected =
        awaited == mapping.desk ||
        (find_mapping(mapping.id, mapping.side, awaited) != nullptr &&
         (shared.desk(1 - mapping.side, acceptors).known.load() >> mapping.desk & 1) != 0);
    if ((named >> acceptors & 1) == 0 || !is_expected || !mark() ||
        !channel::join_slot(shared, slot, mapping.side, ticket_.peers_cookie, {mapping.desk, acceptors},
                            awaited))
      return kNoSlot;
    describe_end(shared.end(slot, mapping.side), ticket_.cookie, ticket_.ports);
    return slot;
  }

  Socket& socket_;
  const Ticket& ticket_;
  bool has_tried_mark_ = false;
  bool is_marked_ = false;
};

// A connection stays at the desk that it takes, so it waits a moment for its own lane's.
bool has_waited_for_lane(Offering& offering) {
  constexpr int64_t kLongest = 50 * kMillisecond;
  if (offering.lane_wanted_at == 0) offering.lane_wanted_at = rough_now();
  return eager || rough_now() - offering.lane_wanted_at > kLongest;
}

}  // namespace

Ticket ask_for_ticket(int descriptor, wire::Question question) {
  return wire::ask_for_ticket(question, [descriptor](void* value, socklen_t* size) {
    sys(SYS_getsockopt, descriptor, SOL_SOCKET, SO_COOKIE, value, size);
  });
}

// The turns keep the ticket's counts and options true. A signature must not replace that of a relative, by
// which the agent knows the socket in that one's slot.
Claim claim(Socket& socket, bool deserves_channel) {
  // A late errand of the agent's could take the mark off its next slot.
  if (socket.has(Fact::kMayBeOnLoan) || socket.holders.is_restored()) return Claim::kNeedsAgent;
  const Census census =
      socket.holders.may_be_shared() ? socket.holders.census(socket.descriptor) : Census::kAlone;
  if (census != Census::kAlone) return census == Census::kShared ? Claim::kShared : Claim::kNeedsAgent;
  const TurnsIfFree turns(socket, 0);
  if (!turns) return Claim::kLater;
  const Ticket ticket = ask_for_ticket(socket.descriptor, wire::Question::kSign);
  if (is_beyond_claims(socket, ticket)) return Claim::kNeedsAgent;
  const bool is_new_peer = std::exchange(socket.offering.peer, ticket.peers_name) != ticket.peers_name;
  if (ticket.peers_name == 0 || is_in_first_exchange(ticket.sent, ticket.taken)) return Claim::kLater;
  if (ticket.is_plain == 0 && (needs_kernel(socket.descriptor) || is_rerouted(socket)))
    return Claim::kNeedsAgent;
  if (socket.flow.rerouting.was_seen.load()) return Claim::kNeedsAgent;
  Taking taking(socket, ticket);
  const uint8_t lane = ticket.peers_name == ticket.name ? 0 : desk_lane_for(socket.offering.lane);
  bool has_channel = false;
  bool has_lane = false;
  for (const bool wants_own_lane : {true, false}) {
    for (Mapping* mapping = nullptr; (mapping = next_mapping_with(ticket.peers_netns, mapping)) != nullptr;) {
      if ((mapping->lane == lane) != wants_own_lane) continue;
      const uint64_t named = desks_named(*mapping, ticket.peers_name);
      if (named == 0 || mapping->shared->is_closed()) continue;
      if (!std::exchange(has_channel, true) && is_stuck(socket)) return Claim::kLater;
      has_lane |= wants_own_lane;
      if (!has_lane && lane != 0) ask_to_meet(ticket.peers_name, ticket.peers_netns, lane, eager);
      if (!wants_own_lane && !has_waited_for_lane(socket.offering)) break;
      if (taking.try_in(*mapping, named)) return socket.offering.lane_wanted_at = 0, Claim::kTaken;
      if (taking.is_refused()) return are_slots_held_off() ? Claim::kLater : Claim::kNeedsAgent;
    }
  }
  if (was_declined(ticket.peers_name)) return Claim::kNeedsAgent;
  if (has_channel && ticket.has_dialled != 0) return Claim::kLater;
  if ((is_new_peer && note_stranger(ticket.peers_name, ticket.peers_netns)) || deserves_channel)
    ask_to_meet(ticket.peers_name, ticket.peers_netns, lane, eager);
  return !has_channel && is_answer_slow(ticket.peers_netns) ? Claim::kPostponed : Claim::kLater;
}

bool is_in_first_exchange(uint64_t sent, uint64_t received) {
  constexpr uint64_t kLongest = 64 << 10;
  return mailbox->keeps_first_exchange.load() != 0 && (sent == 0 || received == 0) &&
         sent + received < kLongest;
}

bool is_slot_hidden(const Socket& socket) {
  const channel::Channel& shared = *socket.mapping->shared;
  const channel::Cell cell{shared.cell(socket.slot_index).load()};
  return !socket.offering.needs_agent &&
         (!cell.has(socket.side) || cell.desk(socket.side) != socket.mapping->desk ||
          socket.slot_index >= channel::slots_ever_given(shared));
}

}  // namespace nearwire::guest
