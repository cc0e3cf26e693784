#include "agent/common/scheduling.hpp"

#include <asio/post.hpp>

#include "base/precedence.hpp"

namespace nearwire::agent {
namespace {

constexpr std::chrono::microseconds kTurn{200};

}  // namespace

Clock::duration cpu_time() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

void hurry(asio::io_context& loop) {
  asio::post(loop, [haste = std::make_shared<base::Haste>()] {});
}

void Rota::join(std::function<void()> turn) {
  waiting_.push_back(std::move(turn));
  if (waiting_.size() == 1) serve_next();
}

void Rota::serve_next() {
  asio::post(loop_, [this, posted = Clock::now()] {
    const auto start = Clock::now();
    do {
      waiting_.front()();
      waiting_.pop_front();
    } while (!waiting_.empty() && Clock::now() - start < kTurn);
    delayed_(Clock::now() - posted);
    if (!waiting_.empty()) serve_next();
  });
}

void Turns::add(std::function<void()> task) {
  tasks_.push_back(std::move(task));
  if (!scheduled_) schedule();
}

void Turns::schedule() {
  scheduled_ = true;
  if (allowance_.next_start() <= Clock::now()) {
    return rota_.join([weak = weak_from_this()] {
      if (const auto turns = weak.lock()) turns->take_turn();
    });
  }
  timer_.expires_at(allowance_.next_start());
  timer_.async_wait([weak = weak_from_this()](std::error_code) {
    if (const auto turns = weak.lock()) turns->schedule();
  });
}

void Turns::take_turn() {
  const auto start = Clock::now();
  while (!tasks_.empty() && Clock::now() - start < kTurn) {
    const auto task = std::move(tasks_.front());
    tasks_.pop_front();
    task();
  }
  allowance_.spend(Clock::now() - start);
  scheduled_ = false;
  if (!tasks_.empty()) schedule();
}

}  // namespace nearwire::agent
