// When a waiting thread spins, yields or sleeps. Each thread decides from its own recent waits.
//
// A sleep and its wake-up cost the host about kSleepCost. A spin that ends in news has saved that, and any
// spin costs the time that it kept its core. The thread keeps the balance as credit, and spins only on
// credit, so at light load it sleeps at once, but for a rare try.
//
// A spin yields, so on a busy core it costs one context switch and not the time that others then use. That is
// what replaces wake-ups at peak load, and a spin goes on for longer while its yields let others work. But a
// yield to a thread that never yields loses a whole time slice, where a sleeper would have preempted it. A
// thread whose yields go that way gives up yielding, for longer each time. Yields are long on a host that is
// simply full, too, but there the thread has much work of its own between them, and that counts against the
// evidence.
#include "guest/wait/waiting.hpp"

#include <algorithm>
#include <utility>

namespace nearwire::guest {
namespace {

constexpr int64_t kSleepCost = 10 * kMicrosecond;
constexpr int64_t kSwitchCost = 3 * kMicrosecond;
// Long enough for a peer that has to be woken first.
constexpr int64_t kLongSpin = 60 * kMicrosecond;
// Needs no credit if the peer is known to be running. It lets two sleepers find their way back to spinning.
constexpr int64_t kShortSpin = 3 * kMicrosecond;
constexpr uint8_t kMostShortMisses = 4;  // after which one short spin in 16 is made
// A spin that outlasts kSleepCost has still saved a wake-up's delay. That pays if nine in ten succeed.
constexpr int64_t kLeastGain = kLongSpin / 9;
constexpr int64_t kAllowance = 200;
constexpr int64_t kMostCredit = 500 * kMicrosecond;

constexpr int64_t kEmptyYield = 1500;  // one that found nobody else to run is over sooner
constexpr int64_t kBetweenYields = 2 * kMicrosecond;
constexpr int64_t kUsefulYield = 15 * kMicrosecond;  // one that met only other spinners is over sooner
constexpr int64_t kLongestSpin = 16 * kLongSpin;
constexpr int64_t kStaysBusy = kMillisecond;
// The scheduler looks for an idle core when it wakes a thread, and is slow to move one that only yields.
constexpr int64_t kBetweenSleeps = 16 * kMillisecond;

constexpr int64_t kStolenSlice = 1500 * kMicrosecond;
constexpr int64_t kFairYieldWeight = 8;
constexpr int64_t kOwnWorkWeight = 10;
constexpr int64_t kMostStolen = 12 * kMillisecond;
constexpr int64_t kShortestBan = 20 * kMillisecond;
constexpr int64_t kLongestBan = 8 * kSecond;

void judge_yield(WaitHistory& history, int64_t worked, int64_t away, int64_t now) {
  history.stolen = std::max<int64_t>(history.stolen - worked * kOwnWorkWeight, 0);
  if (away < kStolenSlice) {
    history.stolen = std::max<int64_t>(history.stolen - away * kFairYieldWeight, 0);
    if (history.stolen == 0) history.ban = 0;
    return;
  }
  history.stolen = std::min(history.stolen + std::min(away, 2 * kStolenSlice), kMostStolen);
  if (history.stolen < kMostStolen) return;
  history.ban = std::clamp(history.ban * 8, kShortestBan, kLongestBan);
  history.no_yield_until = now + history.ban;
  history.stolen -= 2 * kStolenSlice;  // so that one unlucky yield does not renew the ban
}

bool short_spin_is_due(WaitHistory& history, bool may_yield, int64_t now) {
  if (!history.peer_was_awake && !(history.core_is_contended && may_yield)) return false;
  if (history.short_skips == 0 || core_is_busy(now)) return true;
  --history.short_skips;
  return false;
}

void judge_short_spin(WaitHistory& history, bool saved_a_sleep) {
  history.short_skips = saved_a_sleep ? 0 : (1 << history.short_misses) - 1;
  history.short_misses = saved_a_sleep ? 0 : std::min<uint8_t>(history.short_misses + 1, kMostShortMisses);
}

}  // namespace

void give_way() {
  WaitHistory& history = front::this_thread().waits;
  const int64_t now = rough_now();
  if (now < history.no_yield_until) return;
  sys(SYS_sched_yield);
  const int64_t back = rough_now();
  const int64_t worked = std::min(now - std::exchange(history.working_since, back), kStolenSlice);
  if (back - now > kEmptyYield) judge_yield(history, worked, back - now, back);
}

void Spinner::begin(WaitHistory& history, int64_t now) {
  worked_ = std::min(now - history.working_since, kStolenSlice);
  state_ = State::kSpinning;
  may_yield_ = now >= history.no_yield_until;
  if (!core_is_busy(now) || now - history.slept_at < kBetweenSleeps) {
    on_credit_ = history.credit >= kLongSpin && may_yield_;
    budget_ = on_credit_ ? kLongSpin : short_spin_is_due(history, may_yield_, now) ? kShortSpin : 0;
  }
  last_ = now;
  yield_at_ = history.core_is_contended ? now : now + kBetweenYields;
}

bool Spinner::again() {
  if (state_ == State::kOver) return false;
  WaitHistory& history = front::this_thread().waits;
  const int64_t now = rough_now();
  if (state_ == State::kUnused) begin(history, now);
  spent_ += now - last_;
  last_ = now;
  if (spent_ >= budget_ || signal_is_held()) return settle(false), false;
  if (now < yield_at_ || !may_yield_) return __builtin_ia32_pause(), true;
  if (deadline_ != nullptr && deadline_->remaining() == 0) return settle(false), false;
  sys(SYS_sched_yield);
  last_ = rough_now();
  const int64_t away = last_ - now;
  history.core_is_contended = away > kEmptyYield;
  spent_ += history.core_is_contended ? kSwitchCost : away;
  if (away > kUsefulYield) {
    history.busy_until = last_ + kStaysBusy;
    budget_ = std::min(budget_ + kSleepCost, kLongestSpin);
  }
  yield_at_ = history.core_is_contended ? last_ : last_ + kBetweenYields;
  if (history.core_is_contended) judge_yield(history, std::exchange(worked_, 0), away, last_);
  may_yield_ = last_ >= history.no_yield_until;
  if (!may_yield_) budget_ = spent_;
  return true;
}

void Spinner::end() {
  front::this_thread().waits.working_since = state_ == State::kSpinning ? last_ : rough_now();
  if (state_ == State::kSpinning) settle(true);
}

void Spinner::settle(bool saved_a_sleep) {
  state_ = State::kOver;
  const int64_t gain = saved_a_sleep ? std::max(kSleepCost - spent_, kLeastGain) : on_credit_ ? -spent_ : 0;
  WaitHistory& history = front::this_thread().waits;
  history.credit = std::clamp<int64_t>(history.credit + kAllowance + gain, 0, kMostCredit);
  if (!saved_a_sleep) history.slept_at = last_;
  if (!on_credit_ && budget_ > 0) judge_short_spin(history, saved_a_sleep);
}

}  // namespace nearwire::guest
