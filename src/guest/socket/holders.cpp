#include "guest/socket/holders.hpp"

#include "guest/link/relatives.hpp"
#include "guest/sys/marks.hpp"

namespace nearwire::guest {
namespace {

// Rises before and after each child, so that a socket made in between counts as shared.
Atomic<uint32_t> children;
uint32_t slots_held_off;  // by children that are starting, and by execs

int64_t number_of(uint64_t cookie) {
  return static_cast<int64_t>(cookie % wire::kMarkValues);
}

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
  is_outside_ = start == Start::kFromOutside;
  is_origin_known_ = start == Start::kMadeHere;
  // It may have other holders, and the marks tell.
  if (start == Start::kBequeathed) --alone_at_;
}

bool Holders::may_be_shared() const {
  return is_outside_ || alone_at_ != children.load();
}

Census Holders::census(int descriptor) const {
  return slots_held_off != 0 ? Census::kShared : count_others(descriptor);
}

Census Holders::count_others(int descriptor) const {
  const MarkedSpell spell;
  // Even a socket that this process has never shared may have been taken with pidfd_getfd.
  if (find_mark(descriptor, wire::mark_fields(wire::kHolderMark, wire::kOutsideMark))) {
    // In this order, because a holder sets the second mark before it loses the first.
    if (find_mark(descriptor, wire::kHolderMark)) return Census::kShared;
    if (find_mark(descriptor, wire::kOutsideMark)) return Census::kUnknown;
  }
  return is_outside_ || (may_be_shared() && !spell.has_lasted()) ? Census::kUnknown : Census::kAlone;
}

bool Holders::is_alone_at_exec(int descriptor) const {
  return slots_held_off == 1 && count_others(descriptor) == Census::kAlone;
}

bool Holders::has_true_counts(int descriptor) const {
  if (cookie_ == 0 || cookie_of(descriptor) != cookie_) return false;
  if (is_origin_known_) return true;
  const auto mark = find_mark(descriptor, wire::kOriginMark);
  return mark && mark->length == 1 && mark->number == number_of(cookie_);
}

void Holders::vouch(int descriptor) const {
  if (is_origin_known_) set_lasting_mark(descriptor, wire::kOriginMark, number_of(cookie_));
}

void Holders::disown(int descriptor) {
  is_origin_known_ = false;
  remove_lasting_marks(descriptor, wire::kOriginMark);
}

Census Holders::census_for_offer(int descriptor) {
  if (!has_true_counts(descriptor)) return Census::kForeign;
  const Census found = census(descriptor);
  is_searched_ = found == Census::kUnknown;
  searched_at_ = children.load();
  return found;
}

bool Holders::confirm_alone(int descriptor) {
  if (!set_lasting_mark(descriptor, wire::kRingsMark)) return false;
  const Census found = census(descriptor);
  const bool search_stands = is_searched_ && searched_at_ == children.load();
  if (found == Census::kShared || (found == Census::kUnknown && !search_stands)) return false;
  // Not kOutsideMark unless it was seen, since a taker may be setting that just now.
  const wire::MarkField first = found == Census::kUnknown ? wire::kOutsideMark : wire::kUnreadMark;
  remove_lasting_marks(descriptor, wire::mark_fields(first, wire::kAbandonedMark));
  vouch(descriptor);  // for a process that takes it
  was_shared_ = was_ever_shared();
  alone_at_ = children.load();
  is_outside_ = is_searched_ = false;
  return true;
}

void Holders::unmark_if_alone(int descriptor) {
  if (census(descriptor) != Census::kAlone) return;
  is_origin_known_ = has_true_counts(descriptor);
  remove_lasting_marks(descriptor, wire::mark_fields(wire::kRingsMark, wire::kOriginMark));
  if (std::exchange(is_marked_, false)) change_lock(descriptor, F_SETLK, F_UNLCK, wire::kHolderMark);
}

void Holders::let_outside(int descriptor) {
  // With no mark of its own on the socket, this process has no relative that holds it.
  if (is_marked_) set_lasting_mark(descriptor, wire::kOutsideMark);
  is_outside_ = true;
  is_searched_ = false;
}

void Holders::before_fork(int descriptor) {
  if (!is_marked_) is_marked_ = set_process_mark(descriptor, wire::kHolderMark);
  if (!is_marked_) is_outside_ = true;
}

void Holders::after_birth(int descriptor) {
  if (!set_process_mark(descriptor, wire::kHolderMark)) begin_unmarked();
}

long Holders::close_duplicate(const Call& call, int remaining) {
  if (!is_marked_) return make(call);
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

void hold_off_slots() {
  ++slots_held_off;
}

void allow_slots() {
  --slots_held_off;
}

}  // namespace nearwire::guest
