#include "agent/qemu/guest_clock.hpp"

#include <algorithm>

namespace nearwire::agent::qemu {
namespace {

using fleet::kForever;
using fleet::kNever;
using fleet::Time;

constexpr size_t kMostPauses = 64;
// A sweep knows a death again by its time, so the difference changes seldom: for a much quicker message, or
// after a silence in which the clocks may have drifted.
constexpr Time kMuchQuicker{20};
constexpr Time kSilence = fleet::kErrorDue;

bool is_finite(Time time) {
  return time > kNever / 2 && time < kForever / 2;
}

}  // namespace

void GuestClock::stop(Time now) {
  stopped_ = stopped_.value_or(now);
}

void GuestClock::resume(Time now) {
  compared_ = kNever;
  // One that has arrived paused has stood still ever since.
  if (!stopped_ && !pauses_.empty()) pauses_.back().until = now;
  if (!stopped_) return;
  pauses_.push_back({std::max(*stopped_, pauses_.empty() ? kNever : pauses_.back().until), now});
  stopped_.reset();
  if (pauses_.size() <= kMostPauses) return;
  forgotten_ += pauses_.front().until - pauses_.front().from;
  pauses_.pop_front();
}

void GuestClock::note_absence(Time since, Time now) {
  if (!is_finite(since) || since >= now) return;
  const bool is_running = !stopped_;
  stopped_ = std::min(since, stopped_.value_or(since));
  if (is_running) resume(now);
}

void GuestClock::compare(Time sent, Time now) {
  if (!is_finite(sent)) return;
  const Time ahead = sent - without_pauses(now);
  if (now - compared_ > kSilence || ahead > ahead_ + kMuchQuicker) ahead_ = ahead;
  compared_ = now;
}

Time GuestClock::without_pauses(Time time) const {
  Time running = time - forgotten_;
  for (const Pause& pause : pauses_) running -= std::clamp(time, pause.from, pause.until) - pause.from;
  return running;
}

Time GuestClock::to_guest(Time time) const {
  return is_finite(time) ? without_pauses(time) + ahead_ : time;
}

Time GuestClock::to_host(Time time) const {
  if (!is_finite(time)) return std::clamp(time, kNever, kForever);
  time += forgotten_ - ahead_;
  for (const Pause& pause : pauses_) time += time > pause.from ? pause.until - pause.from : Time();
  return time;
}

}  // namespace nearwire::agent::qemu
