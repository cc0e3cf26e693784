#include "guest/socket/leaving.hpp"

#include "guest/link/relatives.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/rebuilding.hpp"
#include "protocol/channel/heir.hpp"

namespace nearwire::guest {
namespace {

using channel::Tenancy;

channel::Ring& incoming_of(const Socket& socket) {
  return socket.incoming(*socket.slot.load());
}

// The agent may have borrowed the socket to change its options. The wait is rationed for the whole channel,
// since the agent may have died, and the other side can write what is waited for.
void await_agents_loan(const Socket& socket, uint32_t tenancy) {
  constexpr uint32_t kNapsPerSecond = 200;
  if ((tenancy & Tenancy::kLingerBegun) == 0) return;
  Mapping& mapping = *socket.mapping;
  if (const int64_t now = rough_now(); now - mapping.naps_since > kSecond) {
    mapping.naps_since = now;
    mapping.naps = 0;
  }
  for (; mapping.naps < kNapsPerSecond && (own_tenancy(socket).state.load() & Tenancy::kLingerDone) == 0;
       ++mapping.naps) {
    nap(50 * kMicrosecond);
  }
}

// The options come first, since the writer trusts the bit.
void hold_options(Socket& socket) {
  if (socket.descriptor < 0 || (own_tenancy(socket).state.load() & Tenancy::kAnswersForUnread) != 0) return;
  kWhileUnread.apply(socket.descriptor);
  const uint32_t tenancy = own_tenancy(socket).state.fetch_or(Tenancy::kAnswersForUnread);
  // Another holder has read the last byte meanwhile, and will not look again.
  if ((tenancy & Tenancy::kDrained) != 0) programs_options(socket).apply(socket.descriptor);
}

// Only the first holder to find the ring empty does this, since the program may change its options
// afterwards.
void release_options(Socket& socket) {
  const uint32_t tenancy = own_tenancy(socket).state.fetch_or(Tenancy::kDrained);
  if ((tenancy & Tenancy::kDrained) != 0) return;
  await_agents_loan(socket, tenancy);
  if ((tenancy & (Tenancy::kLingerBegun | Tenancy::kAnswersForUnread)) != 0)
    programs_options(socket).apply(socket.descriptor);
}

// With the sending turn, since a write that waits for a page in the kernel holds the lock that setsockopt
// needs.
void match_options_to_ring(Socket& socket) {
  if (slot_is_gone(socket)) return;
  if (!has_unread_in_ring(socket)) return release_options(socket);
  // The saved bytes see to the options of a frozen ring.
  if (!channel::is_frozen(incoming_of(socket))) hold_options(socket);
}

void seal_rings(Socket& socket) {
  channel::Slot& slot = *socket.slot.load();
  if (slot_is_gone(socket)) return;
  channel::seal(socket.incoming(slot));
  channel::seal(socket.outgoing(slot));
  if (socket.has(Fact::kIsHeir)) map_as_much_as_owner(*socket.mapping);
}

void tell_both_sides(Socket& socket) {
  notify_both_sides(*socket.mapping, socket.slot_index, channel::Requests::kLeave);
}

// A process that has just taken the socket with pidfd_getfd may still need the ring too.
bool others_may_read(const Socket& socket) {
  if (socket.saved.load() == nullptr && find_mark(socket.descriptor, wire::kOutsideMark)) return true;
  return socket.mapping->was_inherited && socket.holders.may_be_shared() && has_heirs(*socket.mapping);
}

// An heir cannot free chunks, and may not give up a slot that its parent is still looking at. So an owner
// that leaves unread bytes to its heirs says so, and the heir that reads the last of them gives up the slot.
void give_up_tenancy(Socket& socket) {
  if (slot_is_gone(socket)) return;
  Tenancy& tenancy = own_tenancy(socket);
  const bool has_unread = has_unread_in_ring(socket) && !socket.has(Fact::kRingIsNonsense);
  if (socket.has(Fact::kIsHeir)) {
    if (!has_unread && (tenancy.state.load() & Tenancy::kBequeathed) != 0)
      tenancy.state.fetch_or(Tenancy::kLeft);
    return;
  }
  // Also for the epoll watches, which learn from it what has arrived.
  const bool is_sound = socket.in.ring.collect();
  if (has_unread && others_may_read(socket))
    return static_cast<void>(tenancy.state.fetch_or(Tenancy::kBequeathed));
  // Whoever is copying the frozen bytes then knows not to trust the copy.
  if (channel::Ring& ring = incoming_of(socket); channel::is_frozen(ring))
    ring.consumed.store(channel::Ring::kFrozen | channel::Tail{ring.tail.load()}.written());
  if (is_sound) socket.in.ring.discard();
  await_agents_loan(socket, tenancy.state.fetch_or(Tenancy::kLeft));
}

// With both turns.
void leave_slot(Socket& socket) {
  Mapping& mapping = *socket.mapping;
  give_up_tenancy(socket);
  note_leaving(socket);
  socket.read_at = std::max(socket.read_at, rough_time_of(incoming_of(socket).stamp.load()));
  socket.written_at =
      std::max(socket.written_at, rough_time_of(socket.outgoing(*socket.slot.load()).stamp.load()));
  socket.slot.store(nullptr);
  mapping.sockets[socket.slot_index].store(nullptr);
  socket.in.tcp.known = socket.out.tcp.known = false;
  let_go(mapping);
  for (const Fact fact : {Fact::kIsHeir, Fact::kKernelHasEnded, Fact::kRingIsNonsense, Fact::kSentAreSettled})
    socket.forget(fact);
}

// With both turns.
void drop_saved(Socket& socket) {
  if (SavedBytes* saved = socket.saved.exchange(nullptr)) saved->unmap();
}

void drain(Socket& socket) {
  const bool is_nonsense = socket.has(Fact::kRingIsNonsense);
  const bool is_empty = !has_unread_in_ring(socket);
  if (!socket.out.turn.take_or_leave_chore()) return;
  is_nonsense ? release_options(socket) : match_options_to_ring(socket);
  end_turn(socket, socket.out.turn);
  const Fate fate = is_nonsense ? Fate::kLost : fate_of_sent(socket, socket.descriptor);
  if (fate == Fate::kSafe) socket.note(Fact::kSentAreSettled);
  const bool needs_ring = !is_empty && !is_nonsense && socket.saved.load() == nullptr;
  if (fate == Fate::kUnknown || (fate == Fate::kSafe && needs_ring)) return;
  const TurnsIfFree turns(socket);
  if (!turns) return;
  if (fate == Fate::kLost) {
    is_nonsense ? reset_connection(socket, socket.descriptor) : report_loss(socket, socket.descriptor);
    socket.note(Fact::kSentAreSettled);
  }
  if (needs_ring) return;
  leave_slot(socket);
  socket.kernel_news.leave_ear(socket.descriptor);
  if (socket.saved.load() == nullptr && socket.error.load() == 0)
    socket.holders.unmark_if_alone(socket.descriptor);
  advance(socket, socket.saved.load() != nullptr ? Event::kSave : Event::kEmptied);
  post_news(socket, SocketNews::kLeftSlot);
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

void discard_saved(Socket& socket) {
  SavedBytes* saved = socket.saved.load();
  if (saved == nullptr) return;
  const SavedBytes::Turn turn(saved, socket.descriptor);
  saved->consume(saved->unread(), socket.descriptor);
}

}  // namespace

bool slot_is_spent(const Socket& socket) {
  const channel::Slot* slot = socket.slot.load();
  return slot != nullptr && channel::Tail{slot->ring[0].tail.load() & slot->ring[1].tail.load()}.sealed();
}

bool slot_is_gone(const Socket& socket) {
  return socket.has(Fact::kIsHeir) && own_tenancy(socket).cookie != socket.offering.cookie;
}

bool has_unread_in_ring(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  return slot != nullptr && has_unread(socket.incoming(*slot)) && !slot_is_gone(socket);
}

size_t unread_by_any_holder(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr || !has_unread_in_ring(socket)) return 0;
  const size_t in_ring = channel::unread_in(socket.incoming(*slot));
  if (!channel::is_frozen(socket.incoming(*slot))) return in_ring;
  return SavedBytes::published_unread(socket.descriptor).value_or(in_ring);
}

// Another holder's change is in a mark on the kernel's socket.
HeldOptions programs_options(const Socket& socket) {
  return socket.holders.may_be_shared()
             ? HeldOptions::published(socket.descriptor).value_or(socket.programs_options)
             : socket.programs_options;
}

NoRebuilding::NoRebuilding(const Socket& socket, int descriptor)
    : descriptor_(socket.saved.load() == nullptr ? descriptor : -1), turn_(socket.saved.load(), descriptor) {
  if (descriptor_ >= 0) take_turn(descriptor_);
}

NoRebuilding::~NoRebuilding() {
  if (descriptor_ >= 0) end_turn(descriptor_);
}

void lock_and_end_rings(Socket& socket, Cause cause) {
  const Locked locked(process_lock);
  end_rings(socket, cause);
}

void lock_and_settle(Socket& socket) {
  const Locked locked(process_lock);
  settle(socket);
}

bool save_unread(Socket& socket, int descriptor) {
  if (!has_unread_in_ring(socket) || socket.saved.load() != nullptr) return true;
  const InTurn turn(socket, socket.in.turn);
  if (!has_unread_in_ring(socket) || socket.saved.load() != nullptr) return true;
  channel::Ring& ring = incoming_of(socket);
  channel::freeze(ring);
  const uint32_t count = channel::unread_in(ring);
  if (count == 0) return true;
  SavedBytes* saved = count <= sizeof(channel::Channel::pool) ? SavedBytes::create(count) : nullptr;
  if (saved == nullptr) return false;
  unsigned char* next = saved->front();
  const auto keep = [&](const unsigned char* bytes, uint32_t size) {
    __builtin_memcpy(std::exchange(next, next + size), bytes, size);
    return size;
  };
  if (channel::read_as_heir(socket.mapping->view, ring, count, true, keep) != count) {
    saved->unmap();
    return false;
  }
  const SavedBytes::Turn shared_turn(saved, descriptor);
  saved->publish(descriptor, HeldOptions::published(descriptor).value_or(socket.programs_options));
  saved->show_to_takers(descriptor);
  socket.saved.store(saved);
  return true;
}

void join_in_saving(Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr || !channel::is_frozen(socket.incoming(*slot))) return;
  lock_and_end_rings(socket, save_unread(socket, socket.descriptor) ? Cause::kChoice : Cause::kNonsense);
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
    ask_for_reset_on_close(socket);
    tell_both_sides(socket);
    post_news(socket, SocketNews::kRingsEnded);
  }
  drain(socket);
}

void end_all_rings(Mapping& mapping) {
  for (const auto& entry : mapping.sockets) {
    if (Socket* socket = entry.load()) end_rings(*socket);
  }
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
  for (const auto& entry : mapping.sockets) {
    if (Socket* socket = entry.load()) settle(*socket);
  }
}

void take_saved(Socket& socket, SavedBytes& saved) {
  saved.show_to_takers(socket.descriptor);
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
  end_rings(socket);
  {
    const InBothTurns turns(socket);
    if (socket.slot.load() != nullptr) {
      channel::Ring& ring = incoming_of(socket);
      if (!slot_is_gone(socket) && !channel::is_frozen(ring)) {
        ring.consumed.store(channel::Tail{ring.tail.load()}.written());
        release_options(socket);
      }
      leave_slot(socket);
      post_news(socket, SocketNews::kLeftSlot);
    }
    discard_saved(socket);
    drop_saved(socket);
  }
  if (socket.barrier == wire::Reason::kClosing) socket.barrier = wire::Reason::kNone;
  socket.facts.store(0);
  socket.error.store(0);
  socket.offering = {};
  advance(socket, Event::kEmptied);
  advance(socket, Event::kDisconnect);
}

bool is_in_short_call(Socket& socket) {
  return socket.slot.load() != nullptr && !TurnsIfFree(socket);
}

void close_socket(Socket& socket) {
  const InBothTurns turns(socket);
  // A child that has not used the socket leaves its parent's rings alone.
  if (socket.is(State::kRing)) {
    seal_rings(socket);
    match_options_to_ring(socket);
    if (socket.holders.may_be_shared()) ask_for_reset_on_close(socket);
    tell_both_sides(socket);
  } else if (socket.is(State::kDraining)) {
    match_options_to_ring(socket);
  }
  if (socket.slot.load() != nullptr) leave_slot(socket);
  drop_saved(socket);
  judge_offer(socket);
  advance(socket, Event::kClose);
}

}  // namespace nearwire::guest
