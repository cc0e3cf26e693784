#include "guest/socket/changing_hands.hpp"

#include <sys/ioctl.h>

#include "guest/link/session.hpp"
#include "guest/socket/arrival.hpp"
#include "guest/socket/asking.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/refill.hpp"
#include "guest/socket/resetting.hpp"
#include "guest/socket/slot_marks.hpp"
#include "guest/socket/tcp_state.hpp"
#include "guest/socket/unread_close.hpp"
#include "guest/sys/marks.hpp"
#include "guest/sys/signals.hpp"
#include "protocol/wire/rousing.hpp"

namespace nearwire::guest {
namespace {

// The signal may end a sleep of the holder's with EINTR, so the agent has this long to do without it.
constexpr int64_t kAgentsStart = 50 * kMillisecond;

// The agent serves a killed holder's socket once it has found it in another process.
constexpr int64_t kAgentsSearch = 500 * kMillisecond;

// How long an open run waits for an agent to come back. A living holder may yet end the run itself.
constexpr int64_t kAwayBesideHolder = 60 * kSecond;
constexpr int64_t kAwayAfterKill = 10 * kSecond;

// When this process last waited as long in vain. Its other sockets then wait no more than they must.
Atomic<int64_t> gave_up_at;

int64_t unless_given_up(int64_t away) {
  const int64_t then = gave_up_at.load();
  return then != 0 && rough_now() - then < 2 * kHeirsLeastWait ? kHeirsLeastWait : away;
}

// What the socket's marks say of the holder that has or had its slot.
class Predecessor {
 public:
  explicit Predecessor(const Socket& socket) : descriptor_(socket.descriptor) {
    // First, since a refill sets the kRingsMark.
    const bool may_have_bytes = has(wire::kRingBytesMark);
    const TcpState state = may_have_bytes ? tcp_state(descriptor_) : TcpState::kEstablished;
    has_slot = has(wire::kRingsMark);
    if (!has_slot && !may_have_bytes) return;
    const bool has_ended = has_slot ? state == TcpState::kClosed : peers_stream_has_ended(state);
    is_in_agents_hands = has(wire::kRecallMark);
    const std::optional<Mark> owner = find_mark(descriptor_, wire::kOwnerMark);
    holder = owner ? owner : find_mark(descriptor_, wire::kSettledHolderMark);
    // A FIN that has passed a ring's bytes is an outsider's, or a restore's, and only the ring's owner can
    // tell. The agent refills no socket that a holder has used.
    may_refill =
        has_ended && (owner || (!holder && state == TcpState::kClosed && !fin_hides_errors(descriptor_)));
    may_bytes_come = may_have_bytes && (owner || !holder);  // an heir has waited for them already
    is_shut_on_bytes = may_bytes_come && has(wire::kShutMark) && poll_now(descriptor_, POLLIN) == 0;
    has_gone = !holder && socket.holders.has_relatives() && !is_in_agents_hands && !is_between_marks();
    has_run = has_gone ? has_left_run_open() : has(wire::kWritingRingMark);
    is_handed_on = has(wire::kHandedOnMark);
  }

  // A holder that has closed the socket may have left its run to the agent, and so its mark too.
  [[nodiscard]] bool has_left_run_open() const {
    return has(wire::kWritingRingMark) && resets_on_close(descriptor_);
  }

  // False if the kernel refuses, as between two users. Once the socket is handed on, a holder with no run may
  // have become another program, which could not bear the signal.
  [[nodiscard]] bool rouse() const {
    siginfo_t info = wire::rousing(wire::kFromRelative, wire::kAlways, 0);
    return holder && holder->process > 0 && (has_run || !is_handed_on) &&
           sys(SYS_rt_sigqueueinfo, holder->process, wire::kRousingSignal, &info) == 0;
  }

  std::optional<Mark> holder;
  bool has_slot = false;
  bool may_refill = false;  // the stream has ended, and its last bytes may be in the ring (refill.hpp)
  bool may_bytes_come = false;
  bool is_shut_on_bytes = false;  // so a read would give an end of file ahead of them (unread_close.hpp)
  bool has_run = false;
  bool has_gone = false;
  bool is_in_agents_hands = false;
  bool is_handed_on = false;

 private:
  [[nodiscard]] bool has(wire::MarkField field) const { return find_mark(descriptor_, field).has_value(); }

  // See Holders::close_duplicate. Its own mark is back before the other goes.
  [[nodiscard]] bool is_between_marks() const {
    return has({wire::kHandedOnMark.start + 2, wire::kMarkValues - 2}) || has(wire::kSettledHolderMark);
  }

  int descriptor_;
};

// Whether a new holder goes on waiting. What would cost bytes or the connection is given up only when
// somebody could have acted, and has not. The peer's bytes on a living connection are only late.
bool is_worth_waiting(int descriptor, const Predecessor& other, const Asking& asking, bool depends_on_agent) {
  if (other.has_run && !other.has_gone)
    return !asking.is_in_vain(Patience::kForOwnRun, unless_given_up(kAwayBesideHolder));
  if (other.has_run && tcp_state(descriptor) != TcpState::kClosed)
    return !asking.is_in_vain(kHeirsLeastWait + kAgentsSearch, unless_given_up(kAwayAfterKill));
  if (other.may_refill) {
    const int64_t longest = other.has_slot ? kHeirsLeastWait
                            : other.holder ? Patience::kForPeersRun
                                           : kAgentsSearch;
    return depends_on_agent ? !asking.is_in_vain(longest, kHeirsLeastWait) : asking.spent() < longest;
  }
  if (other.is_shut_on_bytes) return !asking.is_in_vain(kHeirsLeastWait, unless_given_up(kAwayAfterKill));
  // The agent ends a sealed channel's two sides apart, so the peer's bytes may still be on their way.
  if (!other.has_slot)
    return other.may_bytes_come && asking.spent() < kAgentsSearch && poll_now(descriptor, POLLIN) == 0;
  if (!other.has_gone) return asking.spent() < Patience::kForPeersRun;
  if (!other.has_run &&
      (!find_mark(descriptor, wire::kReadingRingMark) || queued_bytes(descriptor, FIONREAD) > 0))
    return false;
  return asking.has_agent() && asking.spent() < kAgentsSearch;
}

// For a holder that has waited in vain. False if it may not use the socket.
bool go_on_without(Socket& socket, const Predecessor& other) {
  const int descriptor = socket.descriptor;
  if (other.has_run) gave_up_at.store(rough_now());
  if (other.is_shut_on_bytes && !other.has_run) reset_connection(socket, descriptor);
  if (other.has_gone) {
    // Only the agent could have put the ring's bytes before the next.
    if (other.has_left_run_open()) reset_connection(socket, descriptor);
    if (other.has_slot) remove_lasting_marks(descriptor, wire::kRingsMark);
    return true;
  }
  // What that holder's ring still has can no longer come, and it may have taken the socket's one error.
  if (other.has_slot && !other.has_run && tcp_state(descriptor) == TcpState::kClosed &&
      (poll_now(descriptor, 0) & POLLERR) == 0)
    hold_error(socket, ECONNRESET);
  return !other.has_run;
}

bool awaits_bytes(const Socket& socket) {
  return (has_unread_in_ring(socket) || is_being_recalled(socket)) && awaits_peers_run(socket) &&
         poll_now(socket.descriptor, 0) == 0;
}

void await_peers_recall(Socket& socket, Patience& patience) {
  for (bool has_asked = false;; has_asked = true) {
    if (!has_asked || patience.is_time_to_ask()) {
      const Locked locked(process_lock);
      ask_for_recall(socket);
    }
    if (!awaits_bytes(socket)) return patience.renew();
    if (socket.has(Fact::kHasAwaitedPeer) || !patience.nap()) return socket.note(Fact::kHasAwaitedPeer);
  }
}

}  // namespace

bool end_other_holders_rings(Socket& socket) {
  const int descriptor = socket.descriptor;
  wire::RecallSocket request{.cookie = cookie_of(descriptor)};
  bool has_roused = false;
  for (Asking asking;; asking.nap()) {
    const Predecessor other(socket);
    const bool depends_on_agent =
        other.has_run || other.is_shut_on_bytes ||
        (other.may_refill && socket.holders.has_relatives() && !other.is_handed_on && !has_roused);
    if (other.is_in_agents_hands) asking.note_progress();
    if (!is_worth_waiting(descriptor, other, asking, depends_on_agent)) return go_on_without(socket, other);
    if (!asking.is_due() || !(other.has_slot || other.may_refill || other.is_shut_on_bytes)) continue;
    has_roused = other.may_refill && other.rouse();
    request.descriptor = other.may_refill && other.holder && !has_roused ? descriptor : -1;
    asking.ask(request, depends_on_agent && !has_roused);
    if (other.has_run && !has_roused && (!asking.has_agent() || asking.spent() > kAgentsStart))
      static_cast<void>(other.rouse());
  }
}

// A holder that takes a slot sets kRingsMark and then looks for other holders. This does the two the other
// way round.
bool join_holders(Socket& socket) {
  const int descriptor = socket.descriptor;
  const bool is_marked = set_process_mark(descriptor, wire::kHolderMark);
  // Most have never had a slot or an error, and one question tells.
  const bool has_past =
      find_mark(descriptor, wire::mark_fields(wire::kRingsMark, wire::kToldMark)).has_value();
  if (has_past && !end_other_holders_rings(socket)) return false;
  if (has_past) catch_up_on_others_close(socket);
  // The next to join may take this process for the one with the ring.
  const bool may_lack_bytes = has_past && find_mark(descriptor, wire::kRingBytesMark);
  if (may_lack_bytes && !listen_for_rousing()) set_lasting_mark(descriptor, wire::kHandedOnMark);
  // The agent's refill sets its mark and then looks for this one.
  if (set_process_mark(descriptor, wire::kSettledHolderMark) && may_lack_bytes) {
    while (find_mark(descriptor, wire::kRecallMark)) nap(kMillisecond);
  }
  if (in_vfork_child(front::this_thread())) return true;  // whose marks are not its parent's
  if (has_past) learn_of_relatives_error(socket);
  const Locked locked(process_lock);
  socket.holders.end_idleness();
  if (!is_marked) socket.holders.disown(descriptor);
  refresh_path(socket);
  if (socket.watches != nullptr || *channel::single_threaded == 0) post_news(socket, SocketNews::kLeftSlot);
  return true;
}

void join_or_reset(Socket& socket) {
  if (!begin_holding(socket)) reset_connection(socket, socket.descriptor);
}

void give_to_kernel(Socket& socket, Patience& patience) {
  join_or_reset(socket);
  if (socket.slot.load() == nullptr) return;
  look_for_death(socket);
  lock_and_end_rings(socket, Cause::kChoice);
  end_run_beside_writers(socket);
  await_peers_recall(socket, patience);
  lock_and_settle(socket);
}

// An event loop would wait for each of its sockets in turn. So after one wait in vain, it gives the next ones
// only the moment that a recall takes as a rule.
void give_to_kernel(Socket& socket) {
  constexpr int64_t kMoment = 10 * kMillisecond;
  constexpr int64_t kHaste = 10 * kSecond;
  static constinit Atomic<int64_t> hasty_until;
  Patience patience(rough_now() < hasty_until.load() ? kMoment : Patience::kForPeersRun);
  give_to_kernel(socket, patience);
  if (patience.spent() >= Patience::kForPeersRun) hasty_until.store(rough_now() + kHaste);
}

void hand_over(Socket& socket, Patience& patience) {
  if (const Locked locked(process_lock); socket.slot.load() != nullptr) stamp_end(socket);
  give_to_kernel(socket, patience);
  if (socket.slot.load() != nullptr) {
    look_for_death(socket);
    if (const Locked locked(process_lock); socket.slot.load() != nullptr) refill_between_calls(socket);
    if (const Locked locked(process_lock); socket.slot.load() != nullptr) fail_if_bytes_are_stranded(socket);
    const Locked locked(process_lock);
    settle(socket);
    if (socket.slot.load() != nullptr) remove_spent_marks(socket, wire::Look::kLast);
    if (socket.holders.has_changed_hands() && !in_vfork_child(front::this_thread()))
      socket.holders.end_ownership(socket.descriptor);
  }
  if (may_lack_ring_bytes(socket) && (poll_now(socket.descriptor, 0) & POLLERR) == 0)
    reset_connection(socket, socket.descriptor);
  learn_of_reset_before_dump(socket);
  learn_of_relatives_error(socket);
  const int error = held_error(socket);
  if (error == 0 || error == EPIPE || leave_error_in_kernel(socket, error)) return;
  // A reset would drop the peer's last bytes. With its FIN behind them, a holder outside Nearwire reads what
  // it would have if the peer had died a moment sooner.
  const bool is_empty = queued_bytes(socket.descriptor, FIONREAD) == 0;
  if (is_empty && renew_reset(socket)) return;
  if (is_empty || socket.has(Fact::kWasReset)) return reset_connection(socket, socket.descriptor);
  flag_unread_reset(socket.descriptor);
  set_lasting_mark(socket.descriptor, wire::kInheritedMark);
}

}  // namespace nearwire::guest
