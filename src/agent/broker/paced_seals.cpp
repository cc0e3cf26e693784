#include "agent/broker/paced_seals.hpp"

#include <algorithm>
#include <asio/post.hpp>

#include "control/client.hpp"

namespace nearwire::agent {
namespace {

constexpr std::chrono::milliseconds kBetweenSteps{5};
constexpr int64_t kAtOnce = 1024;
constexpr std::chrono::milliseconds kBetweenMeasurements{50};
// Of the agent and the programs together, and twice what was measured, since idle time comes in bursts.
constexpr std::chrono::duration<double, std::micro> kForEachConnection{160};

}  // namespace

void PacedSeals::plan(std::deque<Item> items) {
  const bool is_under_way = !waiting_.empty();
  waiting_ = std::move(items);
  cost_left_ = 0;
  for (const Item& item : waiting_) cost_left_ += item.cost;
  if (!is_under_way) deadline_ = Clock::now() + control::kLongestPacedSeals;
  allowance_ = cost_left_ <= kAtOnce ? kAtOnce : 0;
  step();
}

// The local part's answer to the command comes first, and may call for more.
void PacedSeals::await(std::function<void()> done) {
  asio::post(timer_.get_executor(), [this, done = std::move(done)]() mutable {
    waiting_.empty() ? done() : awaiting_.push_back(std::move(done));
  });
}

void PacedSeals::earn() {
  const Clock::time_point now = Clock::now();
  if (now - measured_at_ >= kBetweenMeasurements) spare_cores_ = meter_(), measured_at_ = now;
  const int64_t steps_left = (deadline_ - now) / kBetweenSteps;
  const double for_deadline = steps_left > 1 ? static_cast<double>(cost_left_) / steps_left : INT32_MAX;
  allowance_ += std::max(for_deadline, spare_cores_ * (kBetweenSteps / kForEachConnection));
}

void PacedSeals::step() {
  while (!waiting_.empty() && allowance_ > 0) {
    const Item item = waiting_.front();
    waiting_.pop_front();
    cost_left_ -= item.cost;
    if (seal_(item.channel)) allowance_ -= static_cast<double>(item.cost);
  }
  if (waiting_.empty()) {
    timer_.cancel();
    for (auto& done : std::exchange(awaiting_, {})) asio::post(timer_.get_executor(), std::move(done));
    return;
  }
  timer_.expires_after(kBetweenSteps);
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) earn(), step();
  });
}

}  // namespace nearwire::agent
