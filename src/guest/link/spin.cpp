#include "guest/link/spin.hpp"

#include <utility>

#include "guest/link/mailbox.hpp"
#include "guest/link/waking.hpp"

namespace nearwire::guest {
namespace {

constexpr uint8_t kMostYields = 2;
// A yield to a thread that never yields loses a whole time slice, where a sleeper would have preempted it.
constexpr int64_t kLostSlice = 1500 * kMicrosecond;

// For the whole process, so that each thread need not learn it anew. A race loses only a little of the
// record.
constinit Backoff lost_slices;

// Returns false if nobody else ran.
[[gnu::hot]] bool yield_core(int64_t now) {
  sys(SYS_sched_yield);
  const int64_t after = rough_now();
  if (after - now < kEmptyYield) return false;
  lost_slices.record(after - now < kLostSlice, after);
  return true;
}

// No core would go idle, and a spin would keep one from other work.
bool is_host_full() {
  return mailbox->home.is_overfull.load() != 0;
}

}  // namespace

bool give_way() {
  const int64_t now = rough_now();
  if (!spinning_is_allowed || !lost_slices.allows(now)) return false;
  yield_core(now);
  return true;
}

[[gnu::hot]] void Spinner::begin() {
  WaitState& state = thread_.waits;
  if (thread_.owes_wakes) flush_wakes(thread_);
  state_ = State::kOver;
  if (!spinning_is_allowed || state.home.is_seated) return;
  if (state.spin.has_large_batch() && is_host_full()) state.spin.forget_batch();
  budget_ = state.spin.budget(!std::exchange(state.has_woken_peer, false));
  if (budget_ == 0) {
    state.spin.settle(0, 0);
    if (is_busy(state) && state.yields.allows_yield()) state_ = State::kYielding;
    return;
  }
  if (deadline_ != nullptr)
    budget_ = static_cast<int32_t>(std::min<int64_t>(budget_, deadline_->remaining()));
  began_at_ = rough_now();
  state_ = State::kSpinning;
}

bool Spinner::spin() {
  // Time past the budget was another thread's, which had taken the core.
  spun_ = static_cast<int32_t>(std::clamp<int64_t>(rough_now() - began_at_, 0, budget_));
  if (spun_ == budget_ || thread_.held != 0) return settle(false), false;
  __builtin_ia32_pause();
  return true;
}

[[gnu::hot]] bool Spinner::yield() {
  const int64_t before = rough_now();
  if (yields_ == kMostYields || !lost_slices.allows(before) ||
      (deadline_ != nullptr && deadline_->remaining() < kLostSlice)) {
    return settle(false), false;
  }
  yields_ = yield_core(before) ? yields_ + 1 : kMostYields;
  return true;
}

[[gnu::hot]] void Spinner::settle(bool saved_a_sleep) {
  WaitState& state = thread_.waits;
  if (std::exchange(state_, State::kOver) == State::kYielding) {
    if (yields_ > 0) state.yields.settle(saved_a_sleep);
    return;
  }
  // A seat saves the same idle core, and at less cost than a spin.
  const bool saves_idling = has_few_connections_ && !state.seat.is_promising() && !is_host_full();
  const int32_t cost = saves_idling ? SpinAccount::kIdleSleepCost : SpinAccount::kSleepCost;
  state.spin.settle(spun_, saved_a_sleep ? cost : 0);
  if (spun_ != 0) totals().spin_nanoseconds.fetch_add(spun_);
}

}  // namespace nearwire::guest
