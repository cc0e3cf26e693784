#include "guest/socket/leaving.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "guest/link/dialing.hpp"
#include "guest/link/session.hpp"
#include "guest/socket/arrival.hpp"
#include "guest/socket/echo.hpp"
#include "guest/socket/lost_reset.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/patience.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/refill.hpp"
#include "guest/socket/rerouting.hpp"
#include "guest/socket/resetting.hpp"
#include "guest/socket/room.hpp"
#include "guest/socket/slot_marks.hpp"
#include "guest/socket/tcp_state.hpp"
#include "guest/socket/unread_close.hpp"
#include "guest/sys/marks.hpp"

namespace nearwire::guest {
namespace {

channel::Ring& incoming_of(const Socket& socket) {
  return socket.incoming(*socket.slot.load());
}

void seal_rings(Socket& socket) {
  for (channel::Ring& ring : socket.slot.load()->ring) channel::seal(ring);
}

void tell_both_sides(Socket& socket) {
  if (socket.is_wound_down) return;
  notify_both_sides(*socket.mapping, socket.slot_index, channel::Requests::kLeave);
}

void announce_seal(Socket& socket) {
  tell_both_sides(socket);
  post_news(socket, SocketNews::kRingsEnded);
}

// Records that a recall may yet need stay for the peer to free.
void free_leftovers(Socket& socket) {
  const channel::End& peers = peers_end(socket);
  const channel::View& view = socket.mapping->view;
  const bool has_peer_left = peers.has_left();
  if (peers.run() == Run::kNone && (has_peer_left || is_frozen(incoming_of(socket))))
    free_unread(view, incoming_of(socket));
  if (has_peer_left && own_end(socket).run() == Run::kNone) free_unread(view, socket.out.ring.ring());
}

// The agent may have died with the socket borrowed, and the other side can write what is waited for.
void give_up_end(Socket& socket) {
  // For the epoll watches, which learn from it what has arrived.
  if (!is_frozen(incoming_of(socket))) static_cast<void>(socket.in.ring.collect());
  free_leftovers(socket);
  channel::End& own = own_end(socket);
  own.hold.store(channel::Hold::kLeft);
  if (!socket.is_wound_down) socket.note(Fact::kLeftBusySlot);
  while (own.is_borrowed.load() != 0) {
    if (!socket.mapping->nap_within_ration()) return socket.note(Fact::kMayBeOnLoan);
  }
}

void let_go_of_slot(Socket& socket) {
  Mapping& mapping = *socket.mapping;
  note_leaving(socket);
  socket.read_at = last_arrival(socket, incoming_of(socket));
  socket.peer_ended_at = time_of_peers_end(socket);
  socket.written_at = std::max(socket.written_at, rough_time_of(stamp_of(socket.out.ring.ring())));
  // First, since `finish_leaving` comes here again only while the socket has its slot.
  mapping.sockets.set(socket.slot_index, nullptr);
  forget_slot(socket);
  let_go(mapping);
}

// With both turns.
void leave_slot(Socket& socket) {
  learn_of_reset_by_fin(socket);
  if (socket.has(Fact::kPeerHasClosed) && !has_unread(incoming_of(socket))) {
    take_reset_for_fin(socket);
    share_peers_close(socket);
  }
  if (!pass_recalled(socket)) expect_true_edge(socket);  // since no watch can learn how far the ring had come
  // A process that has let go of its host has removed the marks, and these would be a relative's.
  if (!socket.holders.is_idle() && !socket.is_wound_down) remove_spent_marks(socket, wire::Look::kLast);
  socket.holders.end_ownership(socket.descriptor);
  give_up_end(socket);
  let_go_of_slot(socket);
}

void go_on_without_slot(Socket& socket) {
  socket.kernel_news.leave_ear(socket.descriptor);
  catch_up_on_arrival(socket);
  advance(socket, Event::kEmptied);
  post_news(socket, SocketNews::kLeftSlot);
}

// A killed peer's reset can be told for what it is only from the slot.
bool needs_slot(Socket& socket) {
  if (socket.has(Fact::kRingIsNonsense)) return false;
  return has_unread_in_ring(socket) || awaits_peers_run(socket) || recalled_bytes_missing(socket) != 0 ||
         socket.flow.awaits_dead_readers_end.load() ||
         (socket.has(Fact::kPeerHasClosed) && has_unread(incoming_of(socket)));
}

// False if the run goes on, or another thread has the turn.
bool try_to_end_run(Socket& socket) {
  if (!socket.out.turn.take_or_leave_chore()) return false;
  if (socket.has(Fact::kRingIsNonsense) && !socket.has(Fact::kWasReset)) abandon_run(socket);
  const bool had_run = socket.out.has_run;
  const bool is_over = end_run(socket) == Recall::kDone;
  if (had_run && is_over) tell_both_sides(socket);
  end_turn(socket, socket.out.turn);
  return is_over;
}

// Other holders wait for the marks to go (changing_hands.hpp).
void show_progress_to_holders(Socket& socket) {
  const bool has_only_recalled = !has_unread_in_ring(socket) && !awaits_peers_run(socket);
  if (has_only_recalled && !socket.holders.is_idle()) return remove_spent_marks(socket, wire::Look::kLast);
  if (socket.holders.has_relatives()) remove_spent_marks(socket, wire::Look::kAgain);
}

bool may_wind_down(const Socket& socket) {
  return socket.is(State::kRing) && !socket.holders.may_be_shared() && !socket.mapping->joins_two_kernels;
}

// With both turns, once the rings are sealed. Most connections end with nothing unread. Their system calls
// are then made here, so that none is made under process_lock, and nobody has a recall to hear of.
void wind_down(Socket& socket) {
  if (socket.is_wound_down || has_unread(incoming_of(socket)) || has_unread(socket.out.ring.ring()) ||
      end_run(socket) != Recall::kDone)
    return;
  remove_spent_marks(socket, wire::Look::kLast);
  socket.is_wound_down = true;
}

// With both turns. Returns the ring on whose futex the peer sleeps, where no FIN would wake it.
channel::Ring* end_rings_ahead_of_fin(Socket& socket) {
  seal_rings(socket);
  wind_down(socket);
  channel::Ring& outgoing = socket.out.ring.ring();
  const bool has_sleeper =
      socket.is_wound_down &&
      channel::announce(socket.mapping->their_doorbell(socket.mapping->peers_desk_in(socket.slot_index)),
                        socket.slot_index, outgoing) &&
      (channel::find_sleepers(outgoing.sleeping, channel::Requests::kLeave) & channel::kSleepsOnFutex) != 0;
  return has_sleeper ? &outgoing : nullptr;
}

// For a close whose recall has no room. The reader takes the rest in place behind the run's reset, as it does
// a killed writer's. An heir could not write behind such bytes, and its reset must not stand for a FIN.
bool leave_rest_in_ring(Socket& socket) {
  channel::End& own = own_end(socket);
  const channel::RunWord found{own.run_word.load()};
  if (may_have_heir(socket) || peers_end(socket).has_left() ||
      socket.mapping->may_be_parted(socket.slot_index) || found.run() != Run::kPartlyRecalled ||
      !own.run_word.replace(found.word, found.then(Run::kStranded)))
    return false;
  own.ending.replace(channel::Ending::kPlain, channel::Ending::kResetIsFin);
  return true;
}

// Whether the kernel has bytes whose delivery will make room. Only a forged ring has more than it could take.
bool will_have_room(const Socket& socket) {
  const uint32_t queued = queued_bytes(socket.descriptor, SIOCOUTQ);
  return queued != 0 && queued <= kRingBytes && socket.out.ring.unread() <= kRingBytes;
}

// A write that has lost a race with the agent's recall has set the run's linger, and will put it back.
bool has_runs_linger(const Socket& socket) {
  const linger& programs = socket.options.on_close;
  return (programs.l_onoff == 0 || programs.l_linger != 0) && resets_on_close(socket.descriptor);
}

void drain(Socket& socket) {
  catch_up_on_arrival(socket);
  if (const uint32_t events = socket.holders.has_relatives() ? poll_now(socket.descriptor, 0) : 0)
    events_after_death(socket, events);
  learn_of_reset_by_fin(socket);
  keep_asking_dead_peer(socket);
  if (!try_to_end_run(socket)) return;
  if (needs_slot(socket)) return show_progress_to_holders(socket);
  const TurnsIfFree turns(socket);
  if (!turns) return;
  leave_slot(socket);
  go_on_without_slot(socket);
}

}  // namespace

bool slot_is_spent(const Socket& socket) {
  const channel::Slot* slot = socket.slot.load();
  return slot != nullptr && channel::Tail{slot->ring[0].tail.load() & slot->ring[1].tail.load()}.sealed();
}

void lock_and_end_rings(Socket& socket, Cause cause) {
  const Locked locked(process_lock);
  end_rings(socket, cause);
}

// A peer that has left has woken this side's threads, and needs no news.
void lock_and_settle(Socket& socket) {
  if (slot_is_spent(socket)) {
    const TurnsIfFree turns(socket, 0);
    if (turns && may_wind_down(socket) && slot_is_spent(socket) && peers_end(socket).has_left())
      wind_down(socket);
  }
  const Locked locked(process_lock);
  settle(socket);
}

Farewell::Farewell(int descriptor) {
  File* file = word_at(descriptor).path() == Path::kRing ? acquire(File::Kind::kSocket, descriptor) : nullptr;
  if (file == nullptr) return;
  const OnExit released([file] { release(*file); });
  auto& socket = static_cast<Socket&>(*file);
  const TurnsIfFree turns(socket, 0);
  if (!turns || !may_wind_down(socket) || socket.descriptor_count != 1 || socket.users.load() != 2 ||
      socket.options.on_close.l_onoff != 0)
    return;
  stamp_end(socket);
  slept_on_ = end_rings_ahead_of_fin(socket);
}

Farewell::~Farewell() {
  if (slept_on_ != nullptr) wake_futex(*slept_on_);
}

void wind_down_at_exit(Socket& socket) {
  const TurnsIfFree turns(socket, 0);
  if (!turns || !may_wind_down(socket) || socket.users.load() != 1 || socket.options.on_close.l_onoff != 0)
    return;
  if (channel::Ring* slept_on = end_rings_ahead_of_fin(socket)) wake_futex(*slept_on);
}

void catch_up_on_end(Socket& socket) {
  if (socket.slot.load() != nullptr) look_for_death(socket);
  begin_use(socket);
}

void settle_at_end(Socket& socket) {
  // After the program's own shutdown for reading, the peer's run may yet end in a death.
  const bool is_own_end =
      socket.barrier != wire::Reason::kNone && !peers_stream_has_ended(tcp_state(socket.descriptor));
  lock_and_end_rings(socket, is_own_end ? Cause::kChoice : Cause::kKernelEnd);
  if (!is_run_unsettled(socket)) return;
  {
    const InTurn turn(socket, socket.out.turn);
    insist_on_end_of_run(socket);
  }
  if (!is_own_end) await_dead_readers_answer(socket);
}

// The agent's descriptor keeps the socket open, and resets it if that agent dies.
void insist_on_end_of_run(Socket& socket, Afterwards afterwards) {
  constexpr int64_t kUsualRecall = 100 * kMillisecond;
  const bool closes = afterwards == Afterwards::kCloses || afterwards == Afterwards::kMayClose;
  for (Patience patience(Patience::kForOwnRun);;) {
    const uint32_t sent = socket.out.tcp.bytes;
    const Recall outcome = end_run(socket);
    if (outcome == Recall::kDone) return;
    if (outcome == Recall::kNoRoom) {
      if (afterwards == Afterwards::kCloses && leave_rest_in_ring(socket)) return;
      if (afterwards == Afterwards::kMayRestart && signal_is_held()) return;
      // It can give the socket a larger buffer.
      if (const wire::RecallSocket request{.cookie = own_end(socket).cookie}; patience.spent() == 0)
        tell_agent_without_session(&request, sizeof request);
      // On TCP the write would have waited. An event loop must not stand still for one client.
      const bool may_wait = !(closes && socket.in.nonblocking) && will_have_room(socket);
      if (patience.spent() > kUsualRecall && (may_wait || socket.out.tcp.bytes != sent)) patience.renew();
    } else if (patience.spent() > kUsualRecall && is_agent_recalling(socket)) {
      if (closes) return;
      patience.renew();
    }
    if (!patience.nap()) return abandon_run(socket);
  }
}

// The seal has voided the other thread's write, but only a party with the turn, or the agent, may recall.
void end_run_beside_writers(Socket& socket, Afterwards afterwards) {
  for (Patience patience(Patience::kForOwnRun); !socket.out.turn.try_for(kMillisecond);) {
    if (!patience.nap()) return;
    const Locked locked(process_lock);
    if (socket.slot.load() == nullptr || (own_end(socket).run() == Run::kNone && !has_runs_linger(socket)))
      return;
    if (patience.is_time_to_ask()) tell_agent(wire::RecallSocket{.cookie = own_end(socket).cookie});
  }
  if (socket.slot.load() != nullptr) insist_on_end_of_run(socket, afterwards);
  end_turn(socket, socket.out.turn);
}

void end_rings(Socket& socket, Cause cause) {
  if (socket.slot.load() == nullptr) return;
  if (cause != Cause::kChoice) {
    socket.barrier = wire::Reason::kClosing;
    socket.note(cause == Cause::kNonsense ? Fact::kRingIsNonsense : Fact::kKernelHasEnded);
  }
  if (!socket.is(State::kDraining)) {
    seal_rings(socket);
    advance(socket, Event::kSeal);
    announce_seal(socket);
  }
  drain(socket);
}

// A slot that has been left may be another connection's by now.
void finish_leaving(Socket& socket, bool has_both_turns) {
  if (!socket.is(State::kDraining)) return;
  if (socket.slot.load() != nullptr) {
    const bool has_left = own_end(socket).has_left() || own_end(socket).cookie != socket.holders.cookie();
    if (!has_left || !has_both_turns) return announce_seal(socket);
    let_go_of_slot(socket);
  }
  go_on_without_slot(socket);
}

void end_all_rings(Mapping& mapping) {
  mapping.sockets.for_each([](Socket& socket) { end_rings(socket); });
}

void settle(Socket& socket) {
  if (socket.is(State::kClosed) || socket.descriptor < 0) return;
  if (socket.has(Fact::kKernelHasEnded)) {
    end_rings(socket, Cause::kKernelEnd);
  } else if (socket.is(State::kDraining) || slot_is_spent(socket)) {
    end_rings(socket);
  }
  if (socket.has(Fact::kWasReset)) socket.barrier = wire::Reason::kClosing;
  refresh_path(socket);
}

void settle_all(Mapping& mapping) {
  mapping.sockets.for_each(settle);
}

void forget_connection(Socket& socket) {
  end_rings(socket);
  if (const InBothTurns turns(socket); socket.slot.load() != nullptr) {
    insist_on_end_of_run(socket);
    leave_slot(socket);
    socket.kernel_news.leave_ear(socket.descriptor);
    post_news(socket, SocketNews::kLeftSlot);
  }
  if (socket.barrier == wire::Reason::kClosing) socket.barrier = wire::Reason::kNone;
  // The kernel's counts begin again, and the corrections to them would not (positions.hpp).
  if (socket.holders.is_restored()) socket.holders.disown(socket.descriptor);
  remove_lasting_marks(socket.descriptor, wire::mark_fields(wire::kTakenMark, wire::kToldMark));
  remove_name_marks(socket.descriptor);
  socket.facts.store(0);
  socket.error.store(0);
  socket.flow.echo.store(0);
  socket.flow.owes_shutdown.store(false);
  socket.offering = {};
  advance(socket, Event::kEmptied);
  advance(socket, Event::kDisconnect);
}

bool is_in_short_call(Socket& socket) {
  return socket.slot.load() != nullptr && !TurnsIfFree(socket);
}

// Unread bytes stay in the ring, so a copy of the socket that nobody knows of has them recalled.
void close_socket(Socket& socket) {
  // Only a close that the guest did not see gets past a loan. The child must not meet another socket here.
  if (is_lent(socket)) socket.users.fetch_add(1);
  const InBothTurns turns(socket);
  if (socket.slot.load() != nullptr) {
    stamp_end(socket);
    seal_rings(socket);
    insist_on_end_of_run(socket, Afterwards::kCloses);
    if (socket.holders.may_be_shared()) {
      ask_for_recall(socket);
      if (const uint32_t events = poll_now(socket.descriptor, 0)) events_after_death(socket, events);
      keep_asking_dead_peer(socket);
      refill(socket);
      fail_if_bytes_are_stranded(socket);
    }
    reset_if_unread(socket);
    tell_both_sides(socket);
    leave_slot(socket);
  }
  // Only the file's last close would do this, and CRIU refuses a registration whose descriptor has gone.
  if (socket.holders.may_be_shared()) socket.kernel_news.leave_ear(socket.descriptor);
  judge_offer(socket);
  advance(socket, Event::kClose);
}

}  // namespace nearwire::guest
