#include "agent/daemon/precedence.hpp"

#include <utility>

#include "base/precedence.hpp"

namespace nearwire::agent {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kManyCommands = 4;
constexpr Clock::duration kLateHeartbeat = 100ms;
constexpr Clock::duration kLongDelay = 20ms;

constexpr Clock::duration kBriefHold = 2s;
constexpr Clock::duration kHoldWhenBusy = 15s;
constexpr Clock::duration kHoldWhenLate = 60s;

}  // namespace

void Precedence::review(Clock::duration lateness, uint64_t commands) {
  if (until_ == Clock::time_point()) hold_for(kBriefHold);
  if (commands >= kManyCommands) hold_for(kHoldWhenBusy);
  if (lateness > kLateHeartbeat) hold_for(kHoldWhenLate);
  if (Clock::now() >= until_ && std::exchange(is_taken_, false)) base::set_session_niceness(0);
}

void Precedence::note_delay(Clock::duration delay) {
  if (delay > kLongDelay) hold_for(kBriefHold);
}

void Precedence::hold_for(Clock::duration time) {
  until_ = std::max(until_, Clock::now() + time);
  if (!std::exchange(is_taken_, true)) base::set_session_niceness(kWorkersNiceness);
}

}  // namespace nearwire::agent
