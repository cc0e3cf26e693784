#include "guest/socket/leaving.hpp"

#include "guest/socket/arrival.hpp"
#include "guest/socket/guard.hpp"
#include "guest/socket/idle_child.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/last_byte.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/rerouting.hpp"

namespace nearwire::guest {
namespace {

using channel::Tenancy;

channel::Ring& incoming_of(const Socket& socket) {
  return socket.incoming(*socket.slot.load());
}

// The agent may have borrowed the socket to change its options. The wait is rationed for the whole channel,
// since the agent may have died, and the other side can write what is waited for.
void await_agents_loan(Socket& socket, uint32_t tenancy) {
  constexpr uint32_t kNapsPerSecond = 200;
  if ((tenancy & Tenancy::kLingerBegun) == 0) return;
  // A loan for anything else ends by clearing the first bit.
  const auto is_on_loan = [&] {
    return (own_tenancy(socket).state.load() & (Tenancy::kLingerBegun | Tenancy::kLingerDone)) ==
           Tenancy::kLingerBegun;
  };
  Mapping& mapping = *socket.mapping;
  if (const int64_t now = rough_now(); now - mapping.naps_since > kSecond) {
    mapping.naps_since = now;
    mapping.naps = 0;
  }
  for (; mapping.naps < kNapsPerSecond && is_on_loan(); ++mapping.naps) {
    nap(50 * kMicrosecond);
  }
  if (is_on_loan()) socket.note(Fact::kMayBeOnLoan);
}

// The options come first, since the writer trusts the bit.
void hold_options(Socket& socket) {
  const Locked locked(socket.options_lock);
  if (socket.descriptor < 0 || !has_unread_in_ring(socket) ||
      (own_tenancy(socket).state.load() & Tenancy::kAnswersForUnread) != 0)
    return;
  kWhileUnread.apply(socket.descriptor);
  const uint32_t tenancy = own_tenancy(socket).state.fetch_or(Tenancy::kAnswersForUnread);
  // Another holder has read the last byte meanwhile, and will not look again.
  if ((tenancy & (Tenancy::kDrained | Tenancy::kAnswersForUnread)) != 0 && unread_by_any_holder(socket) == 0)
    programs_options(socket).apply(socket.descriptor);
}

void put_options_back(Socket& socket, uint32_t tenancy) {
  await_agents_loan(socket, tenancy);
  if ((tenancy & (Tenancy::kLingerBegun | Tenancy::kAnswersForUnread)) != 0)
    programs_options(socket).apply(socket.descriptor);
}

// Only the first holder to find the ring empty does this, since the program may change its options
// afterwards.
void release_options(Socket& socket) {
  const Locked locked(socket.options_lock);
  const uint32_t tenancy = own_tenancy(socket).state.fetch_or(Tenancy::kDrained);
  if ((tenancy & Tenancy::kDrained) == 0) put_options_back(socket, tenancy);
}

// Whoever is copying the frozen bytes then knows not to trust the copy.
void empty_frozen_ring(channel::Ring& ring) {
  ring.consumed.store(channel::Ring::kFrozen | channel::Tail{ring.tail.load()}.written());
}

void seal_rings(Socket& socket) {
  channel::Slot& slot = *socket.slot.load();
  own_tenancy(socket).state.fetch_or(Tenancy::kOutlivedRings);
  channel::seal(socket.incoming(slot));
  channel::seal(socket.outgoing(slot));
}

void tell_both_sides(Socket& socket) {
  notify_both_sides(*socket.mapping, socket.slot_index, channel::Requests::kLeave);
}

// A process that has just taken the socket with pidfd_getfd may still need the ring, and then the slot stays
// taken until the channel ends.
void give_up_tenancy(Socket& socket) {
  // Also for the epoll watches, which learn from it what has arrived.
  const bool is_sound = socket.in.ring.collect();
  if (is_kept_for_child(*socket.mapping, socket.slot_index)) return;
  if (has_unread_in_ring(socket) && !socket.has(Fact::kRingIsNonsense) && socket.saved.load() == nullptr &&
      find_mark(socket.descriptor, wire::kOutsideMark))
    return;
  if (channel::is_frozen(incoming_of(socket))) empty_frozen_ring(incoming_of(socket));
  if (is_sound) socket.in.ring.discard();
  await_agents_loan(socket, own_tenancy(socket).state.fetch_or(Tenancy::kLeft));
}

void forget_slot(Socket& socket) {
  socket.slot.store(nullptr);
  socket.in.tcp.forget();
  socket.out.tcp.forget();
  for (const Fact fact :
       {Fact::kUrgentIsExposed, Fact::kKernelHasEnded, Fact::kRingIsNonsense, Fact::kSentAreSettled})
    socket.forget(fact);
}

void go_on_without_slot(Socket& socket) {
  advance(socket, socket.saved.load() != nullptr ? Event::kSave : Event::kEmptied);
  post_news(socket, SocketNews::kLeftSlot);
}

void let_go_of_slot(Socket& socket) {
  Mapping& mapping = *socket.mapping;
  if (socket.saved.load() != nullptr) count_move();
  note_leaving(socket);
  socket.read_at = last_arrival(socket, incoming_of(socket));
  socket.peer_ended_at = peers_end(socket);
  socket.written_at =
      std::max(socket.written_at, rough_time_of(stamp_of(socket.outgoing(*socket.slot.load()))));
  // First, since `finish_leaving` comes here again only while the socket has its slot.
  mapping.sockets.set(socket.slot_index, nullptr);
  forget_slot(socket);
  let_go(mapping);
}

// With both turns.
void leave_slot(Socket& socket) {
  give_up_tenancy(socket);
  let_go_of_slot(socket);
}

void announce_seal(Socket& socket) {
  ask_for_reset_on_close(socket);
  tell_both_sides(socket);
  post_news(socket, SocketNews::kRingsEnded);
}

void go_on_after_drain(Socket& socket) {
  socket.kernel_news.leave_ear(socket.descriptor);
  socket.holders.unmark(socket.descriptor);
  go_on_without_slot(socket);
}

// With both turns.
void drop_saved(Socket& socket) {
  if (SavedBytes* saved = socket.saved.exchange(nullptr)) saved->unmap();
}

void drain(Socket& socket) {
  const bool is_empty = !has_unread_in_ring(socket);
  if (!socket.out.turn.take_or_leave_chore()) return;
  if (has_map_sent_in_run(socket)) socket.note(Fact::kRingIsNonsense);
  const bool is_nonsense = socket.has(Fact::kRingIsNonsense);
  is_nonsense ? release_options(socket) : match_options_to_ring(socket);
  if (socket.saved.load() != nullptr) remove_process_marks(socket.descriptor, wire::kIntactMark);
  end_turn(socket, socket.out.turn);
  const Fate fate = is_nonsense ? Fate::kLost : fate_of_sent(socket, socket.descriptor);
  if (fate != Fate::kUnknown) end_doubt(socket, fate);
  if (fate == Fate::kSafe) socket.note(Fact::kSentAreSettled);
  const bool needs_ring = !is_empty && !is_nonsense && socket.saved.load() == nullptr;
  if (fate == Fate::kUnknown || (fate == Fate::kSafe && needs_ring)) return;
  const TurnsIfFree turns(socket);
  if (!turns) return;
  if (fate == Fate::kLost) {
    const Gate gate(socket, socket.descriptor);
    is_nonsense ? reset_connection(socket, socket.descriptor) : report_loss(socket, socket.descriptor);
    socket.note(Fact::kSentAreSettled);
  }
  if (needs_ring) return;
  leave_slot(socket);
  go_on_after_drain(socket);
}

void drop_saved_if_read(Socket& socket) {
  const SavedBytes* saved = socket.saved.load();
  if (saved != nullptr && saved->unread() > 0) return;
  const TurnsIfFree turns(socket);
  if (!turns) return;
  drop_saved(socket);
  advance(socket, Event::kEmptied);
  post_news(socket, SocketNews::kLeftSlot);
}

// Any other holder has had proof of those bytes, or has a doubt of its own.
bool is_last_witness_of_sent(const Socket& socket) {
  return !socket.holders.has_relatives() && !socket.holders.has_changed_hands() &&
         fate_of_sent(socket, socket.descriptor) != Fate::kSafe;
}

void discard_saved(Socket& socket) {
  SavedBytes* saved = socket.saved.load();
  if (saved == nullptr) return;
  const SavedBytes::Turn turn(saved, socket.descriptor);
  saved->consume(saved->unread(), socket.descriptor);
}

}  // namespace

void match_options_to_ring(Socket& socket) {
  has_unread_in_ring(socket) ? hold_options(socket) : release_options(socket);
}

bool slot_is_spent(const Socket& socket) {
  const channel::Slot* slot = socket.slot.load();
  return slot != nullptr && channel::Tail{slot->ring[0].tail.load() & slot->ring[1].tail.load()}.sealed();
}

bool has_unread_in_ring(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  return slot != nullptr && has_unread(socket.incoming(*slot));
}

size_t unread_by_any_holder(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr || !has_unread_in_ring(socket)) return 0;
  const channel::Ring& ring = socket.incoming(*slot);
  if (!channel::is_frozen(ring)) return channel::unread_in(ring);
  return SavedBytes::published_unread(socket.descriptor)
      .value_or(channel::left_to_reader(ring, own_tenancy(socket).state.load()));
}

void answer_for_unread_before_write(Socket& socket) {
  if (slot_is_spent(socket) && has_unread_in_ring(socket)) hold_options(socket);
}

void release_options_if_read(Socket& socket) {
  if (slot_is_spent(socket) && !has_unread_in_ring(socket)) release_options(socket);
}

// Another holder's change is in a mark on the kernel's socket.
HeldOptions programs_options(const Socket& socket) {
  return socket.holders.may_be_shared()
             ? HeldOptions::published(socket.descriptor).value_or(socket.programs_options)
             : socket.programs_options;
}

// Whoever reads the last byte puts the options back before it says so.
HeldOptions options_to_show(Socket& socket) {
  const Locked locked(process_lock);
  if (const SavedBytes* saved = socket.saved.load()) {
    const HeldOptions programs = saved->programs_options(socket.descriptor);
    if (saved->unread_now(socket.descriptor) > 0) return programs;
  } else if (socket.slot.load() != nullptr) {
    const bool is_drained = (own_tenancy(socket).state.load() & Tenancy::kDrained) != 0;
    const bool others_may_set =
        channel::is_frozen(incoming_of(socket)) || (is_drained && socket.holders.may_be_shared());
    if (!others_may_set || unread_by_any_holder(socket) > 0) return programs_options(socket);
  }
  HeldOptions now{};
  now.load(socket.descriptor);
  return now;
}

// The agent freezes the ring for a taker, and then looks for the bit. This does the two the other way round.
Gate::Gate(Socket& socket, int descriptor) {
  if (socket.slot.load() != nullptr && !may_be_rebuilt(socket)) {
    tenancy_ = &own_tenancy(socket);
    tenancy_->state.fetch_or(Tenancy::kIsInCall);
  }
  if (!may_be_rebuilt(socket)) return;
  let_takers_in();
  intact_.emplace(descriptor);
}

Gate::~Gate() {
  let_takers_in();
}

void Gate::let_takers_in() {
  if (Tenancy* tenancy = std::exchange(tenancy_, nullptr)) tenancy->state.fetch_and(~Tenancy::kIsInCall);
}

long make_intact(Socket& socket, const Call& call) {
  const bool could_lose_fin = call.number == SYS_shutdown && has_unread_in_ring(socket);
  if (!could_lose_fin && !may_be_rebuilt(socket)) return make(call);
  const InTurn turn(socket, socket.out.turn);
  const Gate gate(socket, socket.descriptor);
  return make(call);
}

bool can_be_shared(Socket& socket) {
  const Locked locked(process_lock);
  const SavedBytes* saved = socket.saved.load();
  return saved == nullptr || saved->can_be_shared();
}

void lock_and_end_rings(Socket& socket, Cause cause) {
  const Locked locked(process_lock);
  end_rings(socket, cause);
}

void lock_and_settle(Socket& socket) {
  const Locked locked(process_lock);
  settle(socket);
}

// A thread that is reading the ring finds it frozen, and reads the copy instead. So this needs no turn.
bool save_unread(Socket& socket) {
  if (!has_unread_in_ring(socket) || socket.saved.load() != nullptr || socket.has(Fact::kRingIsNonsense))
    return true;
  channel::Ring& ring = incoming_of(socket);
  const size_t room = std::min<size_t>(channel::unread_in(ring), sizeof(channel::Channel::pool));
  const bool takes_marks = find_mark(socket.descriptor, wire::kRingsMark).has_value();
  SavedBytes* saved = takes_marks ? SavedBytes::create_packed(room) : SavedBytes::create(room);
  if (saved == nullptr) return false;
  channel::freeze(ring);
  hold_options(socket);
  const size_t count =
      channel::left_to_reader(ring, own_tenancy(socket).state.fetch_or(Tenancy::kAnswersForUnread));
  saved->keep_last(std::min(count, room));
  unsigned char* next = saved->front();
  const auto keep = [&](const unsigned char* bytes, uint32_t size) {
    __builtin_memcpy(std::exchange(next, next + size), bytes, size);
    return size;
  };
  const bool is_whole =
      channel::copy_frozen(socket.mapping->view, ring, saved->unread(), keep) == word(count);
  if (!is_whole || count == 0) {
    saved->unmap();
    is_whole ? empty_frozen_ring(ring) : end_rings(socket, Cause::kNonsense);
    release_options_if_read(socket);
    return true;
  }
  saved->publish(socket.descriptor,
                 HeldOptions::published(socket.descriptor).value_or(socket.programs_options));
  saved->show_to_takers(socket.descriptor);
  socket.saved_are_gone.store(false);
  socket.saved.store(saved);
  return true;
}

bool try_to_end_rings_and_save(Socket& socket) {
  const Locked locked(process_lock);
  end_rings(socket);
  if (!save_unread(socket)) return false;
  settle(socket);
  return true;
}

void end_rings_and_save(Socket& socket) {
  if (!try_to_end_rings_and_save(socket)) lock_and_end_rings(socket, Cause::kNonsense);
}

// The wait for a write that lacks a page comes first, and without the lock.
void end_rings_before_shutdown(Socket& socket) {
  if (socket.slot.load() != nullptr) InTurn{socket, socket.out.turn};
  const Locked locked(process_lock);
  stamp_end(socket);
  bar_from_rings(socket, socket.barrier != wire::Reason::kNone ? socket.barrier : wire::Reason::kClosing);
  if (!has_unread_in_ring(socket)) return;
  const InTurn turn(socket, socket.out.turn);
  match_options_to_ring(socket);
}

bool join_in_saving(Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  return slot == nullptr || !channel::is_frozen(socket.incoming(*slot)) || try_to_end_rings_and_save(socket);
}

// The chore brings the socket to `drain`, which removes the mark.
void cover_write_under_way(Socket& socket) {
  if (socket.slot.load() == nullptr || socket.saved.load() == nullptr) return;
  if (socket.out.turn.take_or_leave_chore()) return end_turn(socket, socket.out.turn);
  set_process_mark(socket.descriptor, wire::kIntactMark);
}

void forget_parents_slot(Socket& socket) {
  forget_slot(socket);
  go_on_without_slot(socket);
}

void begin_draining(Socket& socket) {
  seal_rings(socket);
  advance(socket, Event::kSeal);
  announce_seal(socket);
}

void end_rings(Socket& socket, Cause cause) {
  if (socket.slot.load() == nullptr) return;
  if (cause != Cause::kChoice) {
    socket.barrier = wire::Reason::kClosing;
    socket.note(cause == Cause::kNonsense ? Fact::kRingIsNonsense : Fact::kKernelHasEnded);
  }
  if (!socket.is(State::kDraining)) begin_draining(socket);
  drain(socket);
}

// A slot that has been left may be another connection's by now.
void finish_leaving(Socket& socket, bool has_both_turns) {
  if (!socket.is(State::kDraining)) return;
  if (socket.slot.load() != nullptr) {
    const uint32_t tenancy = own_tenancy(socket).state.load();
    const bool has_left =
        (tenancy & Tenancy::kLeft) != 0 || own_tenancy(socket).cookie != socket.holders.cookie();
    if (!has_left || !has_both_turns) {
      if ((tenancy & Tenancy::kDrained) != 0) put_options_back(socket, tenancy);
      return announce_seal(socket);
    }
    let_go_of_slot(socket);
  }
  go_on_after_drain(socket);
}

void end_all_rings(Mapping& mapping) {
  mapping.sockets.for_each([](Socket& socket) { end_rings(socket); });
}

void settle(Socket& socket) {
  if (socket.is(State::kClosed) || socket.descriptor < 0) return;
  if (socket.has(Fact::kKernelHasEnded)) {
    end_rings(socket, Cause::kKernelEnd);
  } else if (socket.is(State::kDraining) || (socket.is(State::kRing) && slot_is_spent(socket))) {
    end_rings(socket);
  }
  if (socket.is(State::kSaved)) drop_saved_if_read(socket);
  refresh_path(socket);
}

void settle_all(Mapping& mapping) {
  mapping.sockets.for_each(settle);
}

void take_saved(Socket& socket, SavedBytes& saved) {
  saved.show_to_takers(socket.descriptor);
  socket.saved_are_gone.store(false);
  socket.saved.store(&saved);
  advance(socket, Event::kSave);
}

void begin_handing_back(Socket& socket) {
  advance(socket, Event::kAskHandBack);
}

void end_handing_back(Socket& socket) {
  advance(socket, Event::kHandedBack);
  settle(socket);
}

void forget_connection(Socket& socket) {
  bar_childs_resend(socket);
  end_rings(socket);
  if (socket.slot.load() != nullptr && channel::is_frozen(incoming_of(socket))) save_unread(socket);
  {
    const InBothTurns turns(socket);
    if (socket.slot.load() != nullptr) {
      channel::Ring& ring = incoming_of(socket);
      if (!channel::is_frozen(ring)) {
        ring.consumed.store(channel::Tail{ring.tail.load()}.written());
        release_options(socket);
      }
      leave_slot(socket);
      socket.kernel_news.leave_ear(socket.descriptor);
      post_news(socket, SocketNews::kLeftSlot);
    }
    discard_saved(socket);
    drop_saved(socket);
  }
  if (socket.barrier == wire::Reason::kClosing) socket.barrier = wire::Reason::kNone;
  // The kernel's counts begin again, and the corrections to them would not (positions.hpp).
  if (was_ever_rebuilt(socket.descriptor) || socket.holders.is_restored())
    socket.holders.disown(socket.descriptor);
  remove_lasting_marks(socket.descriptor, wire::kResetMark);
  remove_lasting_marks(socket.descriptor, wire::mark_fields(wire::kTakenMark, wire::kToldMark));
  remove_name_marks(socket.descriptor);
  socket.facts.store(0);
  socket.error.store(0);
  forget_doubt(socket);
  socket.offering = {};
  advance(socket, Event::kEmptied);
  advance(socket, Event::kDisconnect);
}

bool is_in_short_call(Socket& socket) {
  return socket.slot.load() != nullptr && !TurnsIfFree(socket);
}

void close_socket(Socket& socket) {
  // Only a close that the guest did not see gets past a loan. The child must not meet another socket here.
  if (is_lent(socket)) socket.users.fetch_add(1);
  const InBothTurns turns(socket);
  if (socket.is(State::kRing)) {
    stamp_end(socket);
    seal_rings(socket);
    if (has_map_sent_in_run(socket)) reset_connection(socket, socket.descriptor);
    match_options_to_ring(socket);
    if (socket.holders.may_be_shared()) ask_for_reset_on_close(socket);
    tell_both_sides(socket);
  } else if (socket.is(State::kDraining)) {
    match_options_to_ring(socket);
    if (socket.doubt.load() != 0) end_doubt(socket, fate_of_sent(socket, socket.descriptor));
  }
  // For a process that is taking the socket just now.
  if (has_unread_in_ring(socket) || is_last_witness_of_sent(socket))
    set_lasting_mark(socket.descriptor, wire::kDiscardMark);
  const SavedBytes* saved = socket.saved.load();
  const bool drops_bytes = may_call_unseen && (saved != nullptr ? saved->unread_now(socket.descriptor) > 0
                                                                : has_unread_in_ring(socket));
  if (socket.slot.load() != nullptr) leave_slot(socket);
  // Only the file's last close would do this, and CRIU refuses a registration whose descriptor has gone.
  if (socket.holders.may_be_shared()) socket.kernel_news.leave_ear(socket.descriptor);
  drop_saved(socket);
  forget_doubt(socket);
  judge_offer(socket);
  if (drops_bytes) reset_for_unseen_copies(socket);
  advance(socket, Event::kClose);
}

}  // namespace nearwire::guest
