#include "guest/socket/idle_child.hpp"

#include "guest/link/notices.hpp"
#include "guest/link/session.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/last_byte.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/ring_proof.hpp"
#include "guest/sys/proc.hpp"

namespace nearwire::guest {

constinit Atomic<bool> is_idle_child;

namespace {

using channel::Tenancy;

// A socket's shared word is 0, one of these, or kResumed plus a slot's place.
constexpr uint32_t kShut = 1;
constexpr uint32_t kResumed = 2;

constexpr int kGenerationShift = 16;  // in a lane
constexpr int64_t kBetweenReviews = 100 * kMillisecond;
// A spell costs new channels. The pause before the next doubles with each child that wakes.
constexpr int64_t kShortestPause = 250 * kMillisecond;
constexpr int kMostDoublings = 8;

// What parent and child share. The sockets' words follow it.
struct Common {
  Atomic<bool> has_reserve;  // the child has the memory that it would need to wake
  Atomic<bool> is_over;      // it has finished waking, or was refused that memory
  Resend resend;
};

struct Spell {
  Common* common;
  std::span<Atomic<uint32_t>> words;  // by the sockets' indexes
  MappingSet channels;
  uint32_t child;  // 0 during its fork
  bool has_later_child;
};

constinit Spell spell{};
constinit Atomic<int64_t> review_at;
uint32_t generation;
int64_t began_at;
int doublings;

bool is_shown(const Socket& socket) {
  return socket.kind == File::Kind::kSocket && socket.holders.spells_token != 0;
}

void forget_spell() {
  for (Socket& socket : sockets) {
    if (socket.holders.spells_token != 0) socket.holders.spells_token = 0;
  }
  keep_resends_in(nullptr);
  sys(SYS_munmap, spell.common, sizeof(Common) + spell.words.size_bytes());
  spell = {};
}

// A socket that is still draining gives its slot up by itself.
void give_up_kept_slots(Mapping& mapping) {
  for (uint32_t slot = 0, count = channel::slots_ever_given(*mapping.shared); slot < count; ++slot) {
    if (is_kept_for_child(mapping, slot) && mapping.sockets.at(slot) == nullptr)
      mapping.shared->tenancy(slot, mapping.side).state.fetch_or(Tenancy::kLeft);
  }
}

void end_spell() {
  doublings = spell.common->is_over.load() ? std::min(doublings + 1, kMostDoublings) : 0;
  spell.channels.for_each([](Mapping& mapping) {
    end_all_rings(mapping);
    give_up_kept_slots(mapping);
    let_go(mapping);
  });
  forget_spell();
}

// The marks of the bytes that were saved at the fork go only once the child is sure to drop its copy.
bool resume(Socket& socket, Mapping& mapping, uint32_t slot) {
  const int descriptor = socket.descriptor;
  const bool can_child_see = spell.channels.has(index_of(mapping));
  const uint32_t place = index_of(mapping) * channel::kSlots + slot;
  set_lasting_mark(descriptor, wire::kRingsMark);
  if (uint32_t open = 0;
      !spell.common->has_reserve.load() || socket.holders.census(descriptor) != Census::kShared ||
      !spell.words[socket.index()].compare_exchange(open, can_child_see ? kResumed + place : kShut) ||
      !can_child_see) {
    remove_lasting_marks(descriptor, wire::kRingsMark);
    return false;
  }
  mapping.shared->tenancy(slot, mapping.side).state.fetch_or(Tenancy::kAttached | Tenancy::kHasIdleChild);
  remove_lasting_marks(descriptor, wire::kUnreadMark);
  remove_lasting_marks(descriptor, wire::kProofMark);
  HeldOptions programs{};
  programs.load(descriptor);
  programs.publish(descriptor);
  return true;
}

// ---- In the child

// The parent had read these bytes, and its peer had read the parent's, before it could resume.
void forget_rings_before_fork(Socket& socket) {
  if (SavedBytes* saved = socket.saved.exchange(nullptr)) saved->unmap();
  forget_doubt(socket);
}

void enter_parents_slot(Socket& socket, uint32_t place) {
  Mapping& mapping = mappings[place / channel::kSlots];
  hold(mapping);
  socket.mapping = &mapping;
  socket.slot_index = place % channel::kSlots;
  socket.side = static_cast<uint8_t>(mapping.side);
  channel::Slot& slot = mapping.shared->slots[socket.slot_index];
  socket.in.ring = {mapping.view, socket.incoming(slot)};
  socket.out.ring = {mapping.view, socket.outgoing(slot)};
  socket.slot.store(&slot);
}

// See last_byte.hpp. False if the byte is lost. The parent makes no other child until it has resent, so the
// mark is its own. Its id would not do, since the child may have another PID namespace.
bool await_parents_resend(Socket& socket) {
  Atomic<uint32_t>& tenancy = own_tenancy(socket).state;
  const auto is_resending = [&] { return (tenancy.load() & Tenancy::kIsResending) != 0; };
  tenancy.fetch_or(Tenancy::kChildHasWoken | Tenancy::kChildIsWaking);
  // A parent that is handing the socket on has given up the first mark.
  const auto is_parent_alive = [&] {
    return find_mark(socket.descriptor, wire::kHolderMark) ||
           find_mark(socket.descriptor, wire::kResendingMark);
  };
  while (is_resending() && is_parent_alive()) nap(100 * kMicrosecond);
  if (!is_resending()) return true;
  const bool is_finished = finish_parents_resend(socket);
  programs_options(socket).apply(socket.descriptor);
  return is_finished;
}

void end_parents_rings(Socket& socket) {
  for (channel::Ring& ring : socket.slot.load()->ring) channel::seal(ring);
  notify_both_sides(*socket.mapping, socket.slot_index, channel::Requests::kLeave);
  ask_for_reset_on_close(socket);
}

void save_parents_ring(Socket& socket) {
  if (!await_parents_resend(socket) || !save_unread(socket)) fail_visibly(socket.descriptor);
  if (socket.slot.load() != nullptr) match_options_to_ring(socket);
}

bool may_be_parted(const Socket& socket) {
  using channel::Header;
  const uint32_t header = socket.mapping->shared->header.state.load();
  return (header & (Header::kSealed | Header::died(1 - socket.side))) == Header::kSealed;
}

// As the parent waits before a fork.
void leave_parents_slot(Socket& socket, HandBackPatience& patience) {
  const auto fate = [&] { return fate_of_sent(socket, socket.descriptor); };
  while (fate() == Fate::kUnknown && patience.nap_briefly()) {
  }
  if (fate() == Fate::kUnknown) resend_for_parent(socket);
  const Fate last = fate();
  if (last == Fate::kUnknown || (last == Fate::kLost && !report_parents_loss(socket))) {
    begin_doubt(socket);
    open_proof_pipe(socket);
    if (last == Fate::kLost && !may_be_parted(socket)) socket.answer_at = kNeverAnswered;
  }
  own_tenancy(socket).state.fetch_and(~Tenancy::kChildIsWaking);
  forget_parents_slot(socket);
  let_go(*socket.mapping);
  post_news(socket, SocketNews::kHasBytes);
}

// No taker may find a copy that could be out of date, and the backstop must turn back this process's calls.
void begin_idleness(Socket& socket) {
  if (socket.saved.load() != nullptr) remove_process_marks(socket.descriptor, wire::kCopyMark);
  if (socket.is_surely_guarded) socket.guard.store(socket.holders.spells_token);
  refresh_path(socket);
}

// The parent does not do this for it, since a host that limits commitments might then refuse the fork.
void reserve_for_waking() {
  size_t count = 0;
  spell.channels.for_each([&](const Mapping& /*mapping*/) { ++count; });
  if (count == 0) return;
  const bool has_reserve = SavedBytes::reserve(std::min(spell.words.size(), count * channel::kSlots),
                                               count * sizeof(channel::Channel::pool));
  (has_reserve ? spell.common->has_reserve : spell.common->is_over).store(true);
}

void wake(Socket& socket) {
  if (const uint32_t found = spell.words[socket.index()].exchange(kShut); found >= kResumed) {
    forget_rings_before_fork(socket);
    enter_parents_slot(socket, found - kResumed);
    return end_parents_rings(socket);
  }
  const SavedBytes* saved = socket.saved.load();
  saved != nullptr ? saved->show_to_takers(socket.descriptor) : socket.guard.store(0);
}

}  // namespace

// All are sealed first, so that the peers and the agent work on them side by side, and so that no more is
// saved than the pools hold.
void wake_from_idleness() {
  {
    const Locked locked(process_lock);
    if (!is_idle_child.load()) return;
    for (Socket& socket : sockets) {
      if (is_shown(socket)) wake(socket);
    }
    for (Socket& socket : sockets) {
      if (socket.slot.load() != nullptr) save_parents_ring(socket);
    }
    keep_resends_in(nullptr);  // the parent may be resending on another socket
    HandBackPatience patience;
    for (Socket& socket : sockets) {
      if (socket.slot.load() != nullptr) leave_parents_slot(socket, patience);
    }
    spell.channels.for_each(let_go);
    SavedBytes::drop_reserve();
    spell.common->is_over.store(true);
    is_idle_child.store(false);
    for (Socket& socket : sockets) {
      if (is_shown(socket)) settle(socket);
    }
    forget_spell();
  }
  handle_agent_notices();
}

bool is_parent_resending() {
  const Locked locked(process_lock);
  return is_idle_child.load() && spell.common->resend.socket != nullptr;
}

bool is_spell_review_due(const Socket& socket) {
  return socket.holders.spells_token != 0 && rough_now() >= review_at.load();
}

bool may_begin_spell() {
  review_at.store(0);
  review_spell();
  return spell.words.empty() && (generation == 0 || rough_now() - began_at >= kShortestPause << doublings);
}

bool begin_spell() {
  const size_t count = sockets.count();
  spell.common =
      static_cast<Common*>(map_memory(sizeof(Common) + count * sizeof(uint32_t), MAP_SHARED | MAP_ANONYMOUS));
  if (spell.common == nullptr) return false;
  spell.words = {pointer<Atomic<uint32_t>>(word(spell.common + 1)), count};
  keep_resends_in(&spell.common->resend);
  began_at = rough_now();
  ++generation;
  return true;
}

void show_to_child(Mapping& mapping) {
  mapping.was_shown = true;
  hold(mapping);
  spell.channels.add(index_of(mapping));
}

// One that has saved bytes keeps the guard that it has.
void show_to_child(Socket& socket) {
  const uint64_t guard = socket.guard.load();
  socket.holders.spells_token = guard != 0 ? guard : __builtin_ia32_rdtsc() | 1;
}

void spell_after_fork_in_parent(long child) {
  if (spell.words.empty()) return;
  spell.has_later_child = spell.child != 0;
  if (spell.has_later_child) return;
  spell.channels.for_each([](Mapping& mapping) { set_inherited(mapping, false); });
  spell.child = static_cast<uint32_t>(child);
  if (child < 0) end_spell();
}

void forget_session_after_fork() {
  if (spell.child != 0) forget_spell();  // an elder sibling's
  spell.channels.for_each([](Mapping& mapping) { live_mappings.remove(index_of(mapping)); });
  forget_session();
  if (spell.words.empty()) return;
  spell.channels.for_each(end_mapping);
  reserve_for_waking();
  is_idle_child.store(true);
  for (Socket& socket : sockets) {
    if (is_shown(socket)) begin_idleness(socket);
  }
  post_notice(wire::Mailbox::kSocketNews);  // which keeps an epoll wait off its short path
}

void review_spell() {
  if (spell.child == 0 || rough_now() < review_at.load()) return;
  review_at.store(rough_now() + kBetweenReviews);
  if (spell.common->is_over.load() || !is_alive(spell.child)) end_spell();
}

bool may_resume(const Socket& socket) {
  return is_shown(socket) && !spell.has_later_child && !are_slots_held_off() &&
         spell.words[socket.index()].load() == 0;
}

uint32_t lane_to_offer(const Socket& socket, Census census) {
  return socket.offering.lane +
         ((census == Census::kShared ? generation - 1 : generation) << kGenerationShift);
}

// A socket that is alone shows that the child is gone. A taker must not find the slot that was kept for it.
bool confirm_slot(Socket& socket, Mapping& mapping, uint32_t slot) {
  if (may_resume(socket) && resume(socket, mapping, slot)) return true;
  if (mapping.was_shown || !socket.holders.confirm_alone(socket)) return false;
  if (is_shown(socket)) end_spell();
  return true;
}

bool is_kept_for_child(const Mapping& mapping, uint32_t slot) {
  return spell.channels.has(index_of(mapping)) &&
         (mapping.shared->tenancy(slot, mapping.side).state.load() & Tenancy::kHasIdleChild) != 0;
}

}  // namespace nearwire::guest
