#include "guest/socket/holders.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include "guest/link/relatives.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/rebuilding.hpp"
#include "guest/sys/marks.hpp"
#include "protocol/wire/positions.hpp"

namespace nearwire::guest {
namespace {

// Rises before and after each child, so that a socket made in between counts as shared.
Atomic<uint32_t> children;
uint32_t slots_held_off;  // by children that are starting, and by execs

// By the kernel's counters, for a socket that another program made.
bool has_dialled(int descriptor) {
  const auto queue = look_at_queue(descriptor, SIOCOUTQ, &tcp_info::tcpi_bytes_acked);
  return queue && wire::counts_own_syn(queue->info, queue->length);
}

}  // namespace

uint64_t cookie_of(int descriptor) {
  uint64_t cookie = 0;
  get_option(descriptor, SOL_SOCKET, SO_COOKIE, cookie);
  return cookie;
}

uint32_t inode_of(int descriptor) {
  struct stat status {};
  sys(SYS_fstat, descriptor, &status);
  return static_cast<uint32_t>(status.st_ino);
}

void bar_every_holder(int descriptor) {
  set_lasting_mark(descriptor, wire::kOutsideMark);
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
  Census found = count_others(descriptor);
  if (found == Census::kBeyondProof) {
    look_for_restore();
    found = count_others(descriptor);
  }
  if (found == Census::kChangedHands && was_ever_rebuilt(descriptor)) return Census::kBeyondProof;
  return found != Census::kBeyondProof && slots_held_off != 0 ? Census::kShared : found;
}

// A socket that is restored from a checkpoint has a new cookie. One that this process has never shared may
// have been taken with pidfd_getfd.
Census Holders::count_others(int descriptor) const {
  if (cookie_ == 0 || cookie_of(descriptor) != (is_restored() ? restored_cookie_ : cookie_) ||
      find_mark(descriptor, wire::kOutsideMark))
    return Census::kBeyondProof;
  if (has_changed_hands_) return Census::kChangedHands;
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

// A number that does not fit errs low, so the agent refuses it.
wire::References Holders::own_references(const File& socket) const {
  return {static_cast<uint16_t>(std::clamp<uint32_t>(socket.descriptor_count, 1, UINT16_MAX)),
          static_cast<uint16_t>(registrations_)};
}

wire::References Holders::claim(File& socket, Census census) {
  if (census != Census::kChangedHands) return forget_claim(), wire::References{};
  const Locked watched(socket.watches_lock);
  has_claim_ = true;
  claimed_at_ = children.load();
  return claimed_ = own_references(socket);
}

// With no gain since the claim, the same numbers now mean the same numbers when the agent looked.
bool Holders::has_claim_lasted(File& socket) const {
  const Locked watched(socket.watches_lock);
  return has_claim_ && claimed_at_ == children.load() && claimed_ == own_references(socket);
}

// A taker sets its mark and then looks for this one.
bool Holders::confirm_alone(File& socket) {
  const int descriptor = socket.descriptor;
  set_lasting_mark(descriptor, wire::kRingsMark);
  const Census found = census(descriptor);
  if (found != Census::kAlone && !(found == Census::kChangedHands && has_claim_lasted(socket))) {
    remove_lasting_marks(descriptor, wire::kRingsMark);
    return false;
  }
  if (struct stat inode{}; is_restored()) {
    if (sys(SYS_fstat, descriptor, &inode) != 0 || !wire::is_restored(inode)) {
      restored_cookie_ = ~uint64_t{0};  // no socket's, so it is beyond proof
      remove_lasting_marks(descriptor, wire::kRingsMark);
      return false;
    }
    cookie_ = restored_cookie_;
  }
  remove_lasting_marks(descriptor, wire::mark_fields(wire::kUnreadMark, wire::kAbandonedMark));
  if (may_be_shared())
    remove_lasting_marks(descriptor, wire::mark_fields(wire::kProofMark, wire::kDiscardMark));
  forget_relatives(descriptor);
  was_shared_ = was_ever_shared();
  alone_at_ = children.load();
  if (std::exchange(has_changed_hands_, false)) dials_ = dials_ || has_dialled(descriptor);
  return true;
}

void Holders::unmark(int descriptor) {
  remove_lasting_marks(descriptor, wire::kRingsMark);
  if (has_relatives_ && census(descriptor) == Census::kAlone) forget_relatives(descriptor);
}

void Holders::disown(int descriptor) {
  has_changed_hands_ = true;
  forget_claim();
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
