#include "guest/link/spin.hpp"

#include <utility>

#include "guest/link/mailbox.hpp"
#include "guest/link/waking.hpp"

namespace nearwire::guest {

bool Spinner::begin() {
  Thread& thread = front::this_thread();
  if (thread.owes_wakes) flush_wakes(thread);
  budget_ = thread.waits.spin.budget(!std::exchange(thread.waits.has_woken_peer, false));
  if (budget_ == 0 || !spinning_is_allowed) return false;
  if (deadline_ != nullptr)
    budget_ = static_cast<int32_t>(std::min<int64_t>(budget_, deadline_->remaining()));
  began_at_ = rough_now();
  state_ = State::kSpinning;
  return true;
}

bool Spinner::again() {
  if (state_ == State::kOver) return false;
  if (state_ == State::kSpinning || begin()) {
    // Time past the budget was another thread's, which had taken the core.
    spun_ = static_cast<int32_t>(std::clamp<int64_t>(rough_now() - began_at_, 0, budget_));
    if (spun_ < budget_ && !signal_is_held()) {
      __builtin_ia32_pause();
      return true;
    }
  }
  settle(false);
  return false;
}

void Spinner::settle(bool saved_a_sleep) {
  state_ = State::kOver;
  front::this_thread().waits.spin.settle(spun_, saved_a_sleep);
  if (spun_ != 0) totals().spin_nanoseconds.fetch_add(spun_);
}

}  // namespace nearwire::guest
