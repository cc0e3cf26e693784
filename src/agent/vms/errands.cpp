#include "agent/vms/errands.hpp"

#include <asio/steady_timer.hpp>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

namespace nearwire::agent {
namespace {

// Waking a thread costs a fraction of starting one.
constexpr std::chrono::seconds kIdleLife{2};

}  // namespace

struct Errands::Queue : std::enable_shared_from_this<Queue> {
  explicit Queue(size_t most) : most_threads(most) {}

  void work() {
    std::unique_lock lock(mutex);
    for (; has_job.wait_for(lock, kIdleLife, [this] { return !jobs.empty(); }); --busy_threads) {
      auto job = std::move(jobs.front());
      jobs.pop_front();
      ++started;
      ++busy_threads;
      lock.unlock();
      job();
      job = {};
      lock.lock();
    }
    --threads;
  }

  // The rest run on the loop, with the mutex.

  void start_thread() {
    std::thread(&Queue::work, shared_from_this()).detach();
    ++threads;
  }

  void watch(asio::io_context& loop) {
    if (jobs.empty() || most_threads == 1 || std::exchange(is_watched, true)) return;
    const auto timer = std::make_shared<asio::steady_timer>(loop, kStuck);
    timer->async_wait([self = shared_from_this(), timer, &loop, before = started](std::error_code) {
      const std::lock_guard lock(self->mutex);
      self->is_watched = false;
      if (self->is_stuck_since(before)) self->start_thread();
      self->watch(loop);
    });
  }

  [[nodiscard]] bool is_stuck_since(uint64_t before) const {
    return started == before && !jobs.empty() && busy_threads == threads && threads < most_threads;
  }

  const size_t most_threads;
  std::mutex mutex;
  std::condition_variable has_job;
  std::deque<std::packaged_task<void()>> jobs;
  size_t threads = 0;
  size_t busy_threads = 0;
  uint64_t started = 0;     // jobs, ever
  bool is_watched = false;  // a timer will look whether the queue has moved
};

Errands::Errands(asio::io_context& loop, size_t most_threads)
    : loop_(loop), queue_(std::make_shared<Queue>(most_threads)) {}

uint64_t Errands::relieve(uint64_t before) {
  const std::lock_guard lock(queue_->mutex);
  if (queue_->is_stuck_since(before)) queue_->start_thread();
  return queue_->started;
}

void Errands::push(std::packaged_task<void()> job) {
  std::unique_lock lock(queue_->mutex);
  queue_->jobs.push_back(std::move(job));
  if (queue_->threads == 0) queue_->start_thread();
  if (queue_->jobs.size() > queue_->threads - queue_->busy_threads) queue_->watch(loop_);
  lock.unlock();
  queue_->has_job.notify_one();
}

}  // namespace nearwire::agent
