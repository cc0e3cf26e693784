// The one way to run a call that may stall: one that takes a socket's lock, closes a stranger's descriptor,
// looks into another process or touches a disk.
//
// All queues draw on one pool of threads, which grows as far as they need and shrinks when it is idle. So a
// queue that is stuck holds up no other. A job must leave its thread as it found it.
#pragma once

#include <chrono>
#include <future>
#include <memory>
#include <type_traits>

namespace nearwire::base {

// Jobs start in order. Copies are the same queue, any thread may use it, and jobs still run once it is gone.
class JobQueue {
 public:
  // When a queue gets more than one thread.
  enum class Growth {
    kIfStuck,  // no job has started for a few milliseconds
    kAtOnce,
  };

  explicit JobQueue(size_t most_threads = 1, Growth growth = Growth::kIfStuck);

  // The job is destroyed on the thread that ran it. What it throws is lost.
  template <typename Job>
  void add(Job job) const {
    push(std::packaged_task<void()>(std::move(job)));
  }

  // For a job that can wait, as a part of a sweep over many queues. Unless this queue has or gets a thread
  // for other jobs, it borrows `carrier`'s.
  template <typename Job>
  void add_by_way_of(const JobQueue& carrier, Job job) const {
    push(std::packaged_task<void()>(std::move(job)), carrier);
  }

  template <typename Job>
  [[nodiscard]] auto start(Job job) const {
    std::packaged_task<std::invoke_result_t<Job&>()> task(std::move(job));
    auto result = task.get_future();
    push(std::packaged_task<void()>([task = std::move(task)]() mutable { task(); }));
    return result;
  }

  // The jobs that have not started.
  [[nodiscard]] size_t waiting() const;
  // Waits until every job has ended. False if that takes longer than `limit`.
  bool await_idle(std::chrono::milliseconds limit) const;  // NOLINT(modernize-use-nodiscard)

  // Whether the system has refused the last thread that the pool asked for. It goes on asking.
  static bool lacks_threads();

 private:
  struct Queue;
  class Pool;

  void push(std::packaged_task<void()> job) const;
  void push(std::packaged_task<void()> job, const JobQueue& carrier) const;

  std::shared_ptr<Queue> queue_;
};

}  // namespace nearwire::base
