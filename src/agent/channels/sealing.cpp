#include "agent/channels/sealing.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>

#include "protocol/channel/waking.hpp"

namespace nearwire::agent {

void wake_sleepers(channel::Atomic<uint32_t>& sleeping) {
  channel::find_sleepers(sleeping, channel::Requests::kLeave);
  syscall(SYS_futex, &sleeping, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

void Sealing::add_side(int side, Session& session, const std::shared_ptr<ResetOnClose>& unread) {
  sides_[side] = {session.pager(), nullptr, session.vm().seals_under_way()};
  if (unread->empty()) return;
  sides_[side].unread = unread;
  session.vm().errands.add(with_slots_kept(file_,
                                           [unread, process = session.shared_process(),
                                            is_dead = session.has_ended(), netns = session.vm().netns.inode] {
                                             is_dead ? unread->apply_to_orphans(netns)
                                                     : unread->apply(*process);
                                           }),
                           [self = shared_from_this(), side](const auto&) {
                             self->sides_[side].unread.reset();
                             self->review();
                           });
}

void Sealing::start(Errands& file_errands) {
  review();
  review_later();
  file_errands.add([file = file_] { file->mark_sealed(); },
                   [self = shared_from_this()](const auto&) {
                     self->is_marked_ = true;
                     self->review();
                   });
}

void Sealing::review() {
  const auto age = Clock::now() - began_;
  const auto is_ready = [age](const Side& side) {
    return !side.unread || (age >= kPatience && side.unread->promise()) || age >= kLongest;
  };
  if (!is_announced_ && std::ranges::all_of(sides_, is_ready)) announce();
  if (!is_announced_ || (!is_marked_ && age < kLongest)) return;
  for (Side& side : sides_) {
    if (!side.unread) side.departure.reset();
  }
}

void Sealing::review_later() {
  if (Clock::now() - began_ >= kLongest) return;
  timer_.expires_after(kPatience);
  timer_.async_wait([weak = weak_from_this()](std::error_code) {
    if (const auto self = weak.lock()) {
      self->review_later();
      self->review();
    }
  });
}

void Sealing::announce() {
  is_announced_ = true;
  channel::Channel& memory = file_->memory();
  memory.header.state.fetch_or(channel::Header::kSealed);
  for (const uint32_t slot : slots_) {
    for (channel::Ring& ring : memory.slots[slot].ring) wake_sleepers(ring.sleeping);
  }
  for (Side& side : sides_) std::exchange(side.pager, nullptr)->page(wire::Mailbox::kSeals);
}

}  // namespace nearwire::agent
