#include "guest/socket/changing_hands.hpp"

#include <sys/ioctl.h>

#include "guest/link/dialing.hpp"
#include "guest/link/session.hpp"
#include "guest/socket/arrival.hpp"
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
#include "protocol/wire/unread_reset.hpp"

namespace nearwire::guest {
namespace {

// The signal may end a sleep of the holder's with EINTR, so the agent has this long to do without it.
constexpr int64_t kAgentsStart = 50 * kMillisecond;

// The agent ends a killed holder's run once it has found the socket in another process.
constexpr int64_t kAgentsSearch = 500 * kMillisecond;

void rouse_holder(int process) {
  siginfo_t info = wire::rousing(wire::kFromRelative, wire::kAlways, 0);
  if (process > 0) sys(SYS_rt_sigqueueinfo, process, wire::kRousingSignal, &info);
}

// See Holders::close_duplicate. Its own mark is back before the other goes.
bool is_holder_between_marks(int descriptor) {
  return find_mark(descriptor, {wire::kHandedOnMark.start + 2, wire::kMarkValues - 2}) ||
         find_mark(descriptor, wire::kSettledHolderMark);
}

bool has_others_run(int descriptor) {
  return find_mark(descriptor, wire::kWritingRingMark) && resets_on_close(descriptor);
}

// Only time in which an agent could have acted counts. One that has been killed has a successor by then.
void await_agents_search(int descriptor, const wire::RecallSocket& request) {
  constexpr int kChances = 8;
  const auto is_due = [=] {
    return has_others_run(descriptor) && tcp_state(descriptor) != TcpState::kClosed;
  };
  for (int chances = 0; chances < kChances && is_due();) {
    if (!is_agent_slow_to_read(&request, sizeof request) && !find_mark(descriptor, wire::kRecallMark))
      ++chances;
    for (Patience patience(kHeirsLeastWait / kChances); is_due() && patience.nap();) {
    }
  }
}

// The holder that had the slot was killed. If its run is open, only the agent can put its ring's bytes before
// the next.
void take_over_from_dead_holder(Socket& socket, const wire::RecallSocket& request) {
  const int descriptor = socket.descriptor;
  await_agents_search(descriptor, request);
  if (has_others_run(descriptor)) reset_connection(socket, descriptor);
  remove_lasting_marks(descriptor, wire::kRingsMark);
}

// Whether a relative's ring may have a failed connection's last bytes, which it or the agent would give up
// (refill.hpp). One that has become another program would not, and could not bear the signal. No FIN passes a
// ring's bytes.
bool may_be_refilled(int descriptor) {
  return find_mark(descriptor, wire::kRingBytesMark) && tcp_state(descriptor) == TcpState::kClosed &&
         queued_bytes(descriptor, FIONREAD) == 0 && !fin_hides_errors(descriptor) &&
         !find_mark(descriptor, wire::kHandedOnMark);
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
  const wire::RecallSocket request{.cookie = cookie_of(descriptor)};
  bool has_agent = true;
  for (Patience patience(Patience::kForOwnRun);;) {
    const bool lacks_bytes = may_be_refilled(descriptor);  // first, since a refill sets the kRingsMark
    const bool awaits_refill = lacks_bytes && find_mark(descriptor, wire::kSettledHolderMark);
    if (!awaits_refill && !find_mark(descriptor, wire::kRingsMark)) {
      // The agent ends a sealed channel's two sides apart, so the peer's bytes may still be on their way.
      const bool may_come = patience.spent() < kAgentsSearch && find_mark(descriptor, wire::kRingBytesMark) &&
                            (lacks_bytes || poll_now(descriptor, POLLIN) == 0);
      if (may_come && patience.nap()) continue;
      break;
    }
    const bool may_write = !find_mark(descriptor, wire::kWritingRingMark);
    if (may_write && patience.spent() > Patience::kForPeersRun) {
      // What that holder's ring still has can no longer come, and it may have taken the socket's one error.
      if (tcp_state(descriptor) == TcpState::kClosed && (poll_now(descriptor, 0) & POLLERR) == 0)
        hold_error(socket, ECONNRESET);
      break;
    }
    const auto holder = find_mark(descriptor, wire::kSettledHolderMark);
    if (patience.is_time_to_ask()) {
      has_agent = tell_agent_without_session(&request, sizeof request);
      if (holder && (awaits_refill || (!may_write && (!has_agent || patience.spent() > kAgentsStart))))
        rouse_holder(holder->process);
    }
    if (!holder && socket.holders.has_relatives() && !find_mark(descriptor, wire::kRecallMark) &&
        !is_holder_between_marks(descriptor) &&
        (!has_agent || patience.spent() > kAgentsSearch ||
         (may_write && queued_bytes(descriptor, FIONREAD) > 0)))
      return take_over_from_dead_holder(socket, request), true;
    if (patience.nap()) continue;
    if (!find_mark(descriptor, wire::kRecallMark)) return false;
    patience.renew();
  }
  return true;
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
  if (has_past) take_back_others_reset(socket);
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

void give_to_kernel(Socket& socket, Patience& patience) {
  if (!begin_holding(socket)) reset_connection(socket, socket.descriptor);
  if (socket.slot.load() == nullptr) return;
  look_for_death(socket);
  lock_and_end_rings(socket, Cause::kChoice);
  end_run_beside_writers(socket);
  await_peers_recall(socket, patience);
  lock_and_settle(socket);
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
  set_option(socket.descriptor, SOL_SOCKET, wire::kUnreadResetOption, 1);
  set_lasting_mark(socket.descriptor, wire::kInheritedMark);
}

}  // namespace nearwire::guest
