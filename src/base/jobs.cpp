#include "base/jobs.hpp"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

namespace nearwire::base {
namespace {

using Clock = std::chrono::steady_clock;

// Waking a thread costs a fraction of starting one.
constexpr std::chrono::seconds kIdleLife{2};
constexpr std::chrono::milliseconds kStuck{5};

}  // namespace

// The pool's mutex is over all queues.
struct JobQueue::Queue {
  size_t most_threads;
  Growth growth;
  std::deque<std::packaged_task<void()>> jobs{};
  size_t threads = 0;    // those that it has, or is about to get
  size_t running = 0;    // of those
  uint64_t started = 0;  // jobs, ever

  [[nodiscard]] bool could_use_a_thread() const {
    return jobs.size() > threads - running && threads < most_threads;
  }
};

// One thread, the keeper, starts all others. So they have the namespace, niceness and signal mask of the
// pool's first user, whatever state a later one is in.
class JobQueue::Pool {
 public:
  // Never destroyed, since a job may be stuck for ever. A forked child gets a new one.
  static Pool& get() {
    static Pool* pool = [] {
      pthread_atfork(nullptr, nullptr, [] { pool = new Pool; });
      return new Pool;
    }();
    return *pool;
  }

  void add(const std::shared_ptr<Queue>& queue, std::packaged_task<void()> job) {
    const std::lock_guard lock(mutex);
    if (!has_keeper_) std::thread(&Pool::keep, this).detach();
    has_keeper_ = true;
    queue->jobs.push_back(std::move(job));
    if (!queue->could_use_a_thread()) return;
    if (queue->threads == 0 || queue->growth == Growth::kAtOnce) return give_thread(queue);
    watch(queue);
  }

  // True if somebody must call `carry`.
  bool add_for_carrier(const std::shared_ptr<Queue>& queue, std::packaged_task<void()> job) {
    const std::lock_guard lock(mutex);
    queue->jobs.push_back(std::move(job));
    if (queue->threads != 0) watch(queue);
    return queue->threads == 0 && queue->jobs.size() == 1;
  }

  void carry(const std::shared_ptr<Queue>& queue) {
    std::unique_lock lock(mutex);
    if (queue->threads != 0) return;
    ++queue->threads;
    watch(queue);
    serve(*queue, lock);
  }

  std::mutex mutex;
  std::condition_variable queue_went_idle;
  bool lacks_threads = false;

 private:
  static constexpr uint64_t kNotSeen = UINT64_MAX;

  struct Idler {
    std::condition_variable woken;
    std::shared_ptr<Queue> queue;
  };

  void watch(const std::shared_ptr<Queue>& queue) {
    if (queue->could_use_a_thread() && watched_.emplace(queue, kNotSeen).second && watched_.size() == 1)
      keepers_news_.notify_one();
  }

  void give_thread(std::shared_ptr<Queue> queue) {
    ++queue->threads;
    if (idlers_.empty()) {
      unserved_.push_back(std::move(queue));
      return keepers_news_.notify_one();
    }
    idlers_.back()->queue = std::move(queue);
    idlers_.back()->woken.notify_one();
    idlers_.pop_back();
  }

  [[noreturn]] void keep() {
    pthread_setname_np(pthread_self(), "nearwire-jobs");
    std::unique_lock lock(mutex);
    for (Clock::time_point next_look;;) {
      if (Clock::now() >= next_look && !watched_.empty()) {
        relieve_stuck_queues();
        next_look = Clock::now() + kStuck;
      }
      if (!unserved_.empty()) {
        lacks_threads = !start_thread(lock);
        if (lacks_threads) keepers_news_.wait_for(lock, kStuck);
      } else if (watched_.empty()) {
        keepers_news_.wait(lock);
      } else {
        keepers_news_.wait_until(lock, next_look);
      }
    }
  }

  void relieve_stuck_queues() {
    std::erase_if(watched_, [](const auto& entry) { return !entry.first->could_use_a_thread(); });
    for (auto& [queue, started] : watched_) {
      if (std::exchange(started, queue->started) == queue->started && queue->running == queue->threads)
        give_thread(queue);
    }
  }

  bool start_thread(std::unique_lock<std::mutex>& lock) {
    const std::shared_ptr<Queue> queue = std::move(unserved_.front());
    unserved_.pop_front();
    lock.unlock();
    try {
      std::thread(&Pool::work, this, queue).detach();
      return lock.lock(), true;
    } catch (const std::system_error&) {
      lock.lock();
      unserved_.push_front(queue);
      return false;
    }
  }

  void work(std::shared_ptr<Queue> first) {
    Idler self{{}, std::move(first)};
    std::unique_lock lock(mutex);
    do {
      serve(*std::exchange(self.queue, nullptr), lock);
      if (unserved_.empty()) {
        idlers_.push_back(&self);
      } else {
        self.queue = std::move(unserved_.front());
        unserved_.pop_front();
      }
    } while (self.woken.wait_for(lock, kIdleLife, [&] { return self.queue != nullptr; }));
    std::erase(idlers_, &self);
  }

  void serve(Queue& queue, std::unique_lock<std::mutex>& lock) {
    while (!queue.jobs.empty()) {
      std::packaged_task<void()> job = std::move(queue.jobs.front());
      queue.jobs.pop_front();
      ++queue.started;
      ++queue.running;
      lock.unlock();
      std::exchange(job, {})();
      lock.lock();
      --queue.running;
    }
    if (--queue.threads == 0) queue_went_idle.notify_all();
  }

  bool has_keeper_ = false;
  std::condition_variable keepers_news_;
  std::vector<Idler*> idlers_;                          // the last is used first, so that the others can end
  std::deque<std::shared_ptr<Queue>> unserved_;         // each has been promised a thread
  std::map<std::shared_ptr<Queue>, uint64_t> watched_;  // with `started` at the last look
};

JobQueue::JobQueue(size_t most_threads, Growth growth)
    : queue_(std::make_shared<Queue>(Queue{most_threads, growth})) {}

void JobQueue::push(std::packaged_task<void()> job) const {
  Pool::get().add(queue_, std::move(job));
}

void JobQueue::push(std::packaged_task<void()> job, const JobQueue& carrier) const {
  if (Pool::get().add_for_carrier(queue_, std::move(job)))
    carrier.add([queue = queue_] { Pool::get().carry(queue); });
}

bool JobQueue::lacks_threads() {
  const std::lock_guard lock(Pool::get().mutex);
  return Pool::get().lacks_threads;
}

size_t JobQueue::waiting() const {
  const std::lock_guard lock(Pool::get().mutex);
  return queue_->jobs.size();
}

bool JobQueue::await_idle(std::chrono::milliseconds limit) const {
  Pool& pool = Pool::get();
  std::unique_lock lock(pool.mutex);
  const auto is_idle = [this] { return queue_->threads == 0 && queue_->jobs.empty(); };
  return limit.count() <= 0 ? is_idle() : pool.queue_went_idle.wait_for(lock, limit, is_idle);
}

}  // namespace nearwire::base
