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
  sides_[side] = {session.pager(), !unread->empty(), session.vm().seals_under_way()};
  if (unread->empty()) return;
  session.vm().errands.add(
      with_slots_kept(file_, [unread, process = session.shared_process()] { unread->apply(*process); }),
      [self = shared_from_this(), side](const auto&) {
        self->sides_[side].is_at_first_step = false;
        self->review();
      });
}

void Sealing::start(Errands& file_errands) {
  review();
  timer_.expires_after(kLongest);
  timer_.async_wait([weak = weak_from_this()](std::error_code) {
    if (const auto self = weak.lock()) {
      self->is_overdue_ = true;
      self->review();
    }
  });
  file_errands.add([file = file_] { file->mark_sealed(); },
                   [self = shared_from_this()](const auto&) {
                     self->is_marked_ = true;
                     self->review();
                   });
}

void Sealing::review() {
  if (!is_announced_ && (is_overdue_ || std::ranges::none_of(sides_, &Side::is_at_first_step))) announce();
  if (!is_announced_ || (!is_marked_ && !is_overdue_)) return;
  for (Side& side : sides_) side.departure.reset();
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
