#include "guest/socket/holders.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include "guest/socket/tcp_state.hpp"
#include "guest/sys/deadline.hpp"
#include "guest/sys/descriptors.hpp"
#include "guest/sys/marks.hpp"
#include "protocol/wire/positions.hpp"

namespace nearwire::guest {
namespace {

// Rises before and after each child, so that a socket made in between counts as shared.
Atomic<uint32_t> children;
uint32_t slots_held_off;  // by children that are starting, and by execs

constexpr uint32_t kManyChildren = 32;
// Each child puts this off by so much.
Atomic<int64_t> busy_forking_until;
constexpr int64_t kTimeOfFork = 20 * kMillisecond;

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
  return has_changed_hands_ || has_relatives_ || alone_at_ != children.load();
}

Census Holders::census(int descriptor) const {
  Census found = count_others(descriptor);
  if (found == Census::kBeyondProof) {
    look_for_restore();
    found = count_others(descriptor);
  }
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
  // In this order, because a relative sets the second before it loses its own mark.
  const bool is_shared = is_idle_ || find_mark(descriptor, wire::kHolderMark);
  if (find_mark(descriptor, wire::kHandedOnMark)) return Census::kChangedHands;
  return is_shared ? Census::kShared : Census::kAlone;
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

// A relative or a taker sets its mark and then looks for this one.
bool Holders::confirm_alone(File& socket, bool has_shown_cookie) {
  const int descriptor = socket.descriptor;
  // A relative may still have the last slot, whose marks a refusal below would remove. And an agent that has
  // ended its run may yet remove the new ones.
  if (has_relatives_ && find_mark(descriptor, wire::mark_fields(wire::kHolderMark, wire::kRecallMark)))
    return false;
  set_lasting_mark(descriptor, wire::kSlotMarks, 0, wire::kSlotMarks.length);
  if (has_shown_cookie && !may_be_shared() && slots_held_off == 0 &&
      !find_mark(descriptor, wire::kOutsideMark))
    return is_owner_ = true;
  const Census found = census(descriptor);
  if (found != Census::kAlone && !(found == Census::kChangedHands && has_claim_lasted(socket))) {
    remove_lasting_marks(descriptor, wire::kSlotMarks);
    return false;
  }
  if (struct stat inode{}; is_restored()) {
    if (sys(SYS_fstat, descriptor, &inode) != 0 || !wire::is_restored(inode)) {
      restored_cookie_ = ~uint64_t{0};  // no socket's, so it is beyond proof
      remove_lasting_marks(descriptor, wire::kSlotMarks);
      return false;
    }
    cookie_ = restored_cookie_;
  }
  was_shared_ = was_ever_shared();
  alone_at_ = children.load();
  is_owner_ = true;
  if (has_relatives_ && !is_idle_) set_process_mark(descriptor, wire::kOwnerMark);
  if (found != Census::kChangedHands) return true;
  // The kernel has counted no other holder, idle or not.
  remove_lasting_marks(descriptor, wire::kHandedOnMark);
  remove_process_marks(descriptor, wire::kHolderMark);
  has_relatives_ = false;
  if (std::exchange(has_changed_hands_, false)) dials_ = dials_ || has_dialled(descriptor);
  return true;
}

bool Holders::set_mark(int descriptor) const {
  const wire::MarkField last = is_owner_ ? wire::kOwnerMark : wire::kSettledHolderMark;
  return change_lock(descriptor, F_SETLK, F_RDLCK, wire::mark_fields(wire::kHolderMark, last)) == 0;
}

void Holders::end_ownership(int descriptor) {
  if (std::exchange(is_owner_, false) && has_relatives_) remove_process_marks(descriptor, wire::kOwnerMark);
}

void Holders::unmark(int descriptor) {
  // A call that sleeps in the kernel does not come back to join, and the other user would take a slot.
  if (!has_relatives_ || is_idle_ || is_noted(descriptor) || find_mark(descriptor, wire::kHolderMark)) return;
  is_idle_ = true;
  remove_process_marks(descriptor, wire::kHolderMark);
}

void Holders::disown(int descriptor) {
  forget_claim();
  if (!std::exchange(has_changed_hands_, true) && has_relatives_)
    set_lasting_mark(descriptor, wire::kHandedOnMark);
}

bool Holders::before_fork(int descriptor) {
  if (has_changed_hands_ || has_relatives_) return true;
  has_relatives_ = set_mark(descriptor);
  if (!has_relatives_) disown(descriptor);
  return has_relatives_;
}

void Holders::after_birth(bool parent_has_slot) {
  if (has_relatives_ || parent_has_slot) is_idle_ = true;
  if (is_owner_) is_owner_ = false;  // so that a fork dirties few pages
}

// The close takes the process's mark, and a relative could take a slot before that is back. So for that
// moment the socket counts as handed on.
long Holders::close_duplicate(const Call& call, int remaining) {
  if (!has_relatives_ || is_idle_) return make(call);
  const auto own = static_cast<int64_t>(sys(SYS_getpid));
  set_lasting_mark(remaining, wire::kHandedOnMark, 2 * own);
  const long result = make(call);
  if (set_mark(remaining)) remove_lasting_marks(remaining, {wire::kHandedOnMark.start + 2 * own, 1});
  return result;
}

bool forks_often() {
  return children.load() > 2 * kManyChildren;
}

bool forks_busily() {
  const int64_t until = busy_forking_until.load();
  return until != 0 && until - rough_now() > kManyChildren * kTimeOfFork;
}

void child_is_starting() {
  const int64_t now = rough_now();
  busy_forking_until.store_release(
      std::min(std::max(busy_forking_until.load(), now) + kTimeOfFork, now + 10 * kSecond));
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
