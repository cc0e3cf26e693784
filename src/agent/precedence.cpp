#include "agent/precedence.hpp"

#include <utility>

#include "base/precedence.hpp"

namespace nearwire::agent {

using namespace std::chrono_literals;

void Precedence::review(Clock::duration lateness, uint64_t commands) {
  constexpr uint64_t kManyCommands = 4;
  const Clock::time_point now = Clock::now();
  if (until_ == Clock::time_point()) until_ = now + 2s;
  if (commands >= kManyCommands) until_ = std::max(until_, now + 15s);
  if (lateness > 100ms) until_ = now + 60s;
  const bool is_due = now < until_;
  if (std::exchange(is_taken_, is_due) != is_due) base::set_session_niceness(is_due ? kWorkersNiceness : 0);
}

}  // namespace nearwire::agent
