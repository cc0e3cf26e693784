#include "agent/precedence.hpp"

#include <utility>

#include "base/precedence.hpp"

namespace nearwire::agent {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kManyCommands = 4;
constexpr Clock::duration kLate = 100ms;
// How long each keeps the weight.
constexpr Clock::duration kAfterStart = 2s;
constexpr Clock::duration kAfterManyCommands = 15s;
constexpr Clock::duration kAfterLateness = 60s;

}  // namespace

void Precedence::review(Clock::duration lateness, uint64_t commands) {
  const Clock::time_point now = Clock::now();
  if (until_ == Clock::time_point()) until_ = now + kAfterStart;
  if (commands >= kManyCommands) until_ = std::max(until_, now + kAfterManyCommands);
  if (lateness > kLate) until_ = now + kAfterLateness;
  const bool is_due = now < until_;
  if (std::exchange(is_taken_, is_due) != is_due) base::set_session_niceness(is_due ? kWorkersNiceness : 0);
}

}  // namespace nearwire::agent
