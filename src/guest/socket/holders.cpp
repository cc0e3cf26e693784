#include "guest/socket/holders.hpp"

#include "guest/link/relatives.hpp"
#include "guest/sys/marks.hpp"

namespace nearwire::guest {
namespace {

// Rises before and after each child, so that a socket made in between counts as shared.
Atomic<uint32_t> children;
uint32_t slots_held_off;  // by children that are starting, and by execs

}  // namespace

uint64_t cookie_of(int descriptor) {
  uint64_t cookie = 0;
  get_option(descriptor, SOL_SOCKET, SO_COOKIE, cookie);
  return cookie;
}

void Holders::begin(uint64_t cookie, Start start) {
  *this = {};
  cookie_ = cookie;
  alone_at_ = children.load();
  dials_ = start == Start::kMadeToDial;
  has_changed_hands_ = start == Start::kFromOutside;
}

bool Holders::may_be_shared() const {
  return has_changed_hands_ || alone_at_ != children.load();
}

Census Holders::census(int descriptor) const {
  const Census found = count_others(descriptor);
  return found == Census::kAlone && slots_held_off != 0 ? Census::kShared : found;
}

// A socket that is restored from a checkpoint has a new cookie. One that this process has never shared may
// have been taken with pidfd_getfd.
Census Holders::count_others(int descriptor) const {
  if (has_changed_hands_ || cookie_ == 0 || cookie_of(descriptor) != cookie_ ||
      find_mark(descriptor, wire::kOutsideMark))
    return Census::kChangedHands;
  if (!has_relatives_) return Census::kAlone;
  // In this order, because a relative removes the kFamilyMark before it loses its own mark.
  const MarkedSpell spell;
  const bool is_shared = find_mark(descriptor, wire::kHolderMark) || !spell.has_lasted();
  if (!surely_has_lasting_mark(descriptor, wire::kFamilyMark)) return Census::kChangedHands;
  return is_shared ? Census::kShared : Census::kAlone;
}

void Holders::forget_relatives(int descriptor) {
  if (!std::exchange(has_relatives_, false)) return;
  remove_lasting_marks(descriptor, wire::kFamilyMark);
  remove_process_marks(descriptor, wire::kHolderMark);
}

// A taker sets its mark and then looks for this one.
bool Holders::confirm_alone(int descriptor) {
  set_lasting_mark(descriptor, wire::kRingsMark);
  if (census(descriptor) != Census::kAlone) {
    remove_lasting_marks(descriptor, wire::kRingsMark);
    return false;
  }
  remove_lasting_marks(descriptor, wire::mark_fields(wire::kUnreadMark, wire::kAbandonedMark));
  if (may_be_shared()) remove_lasting_marks(descriptor, wire::kProofMark);
  forget_relatives(descriptor);
  was_shared_ = was_ever_shared();
  alone_at_ = children.load();
  return true;
}

void Holders::unmark(int descriptor) {
  remove_lasting_marks(descriptor, wire::kRingsMark);
  if (has_relatives_ && census(descriptor) == Census::kAlone) forget_relatives(descriptor);
}

void Holders::disown(int descriptor) {
  has_changed_hands_ = true;
  forget_relatives(descriptor);
}

void Holders::before_fork(int descriptor) {
  if (has_changed_hands_ || std::exchange(has_relatives_, true)) return;
  if (!set_process_mark(descriptor, wire::kHolderMark) || !set_lasting_mark(descriptor, wire::kFamilyMark))
    disown(descriptor);
}

void Holders::after_birth(int descriptor) {
  if (has_relatives_ && !set_process_mark(descriptor, wire::kHolderMark)) begin_unmarked();
}

long Holders::close_duplicate(const Call& call, int remaining) {
  if (!has_relatives_) return make(call);
  begin_unmarked();
  const long result = make(call);
  if (set_process_mark(remaining, wire::kHolderMark)) end_unmarked();
  return result;
}

void child_is_starting() {
  children.fetch_add(1);
  ++slots_held_off;
}

void child_has_started() {
  children.fetch_add(1);
  --slots_held_off;
}

void forget_starting_children() {
  children.fetch_add(1);
  slots_held_off = 0;
}

bool are_slots_held_off() {
  return slots_held_off != 0;
}

void hold_off_slots() {
  ++slots_held_off;
}

void allow_slots() {
  --slots_held_off;
}

}  // namespace nearwire::guest
