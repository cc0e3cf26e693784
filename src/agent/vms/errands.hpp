// Jobs that someone else can make slow or endless, which therefore never run on the agent's main thread.
// A VM can do that to any call that takes the lock of one of its sockets, closes one of its descriptors, or
// looks into one of its processes.
#pragma once

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <future>
#include <memory>
#include <optional>
#include <type_traits>

namespace nearwire::agent {

// A queue of such jobs, with threads that exist only while it is in use. Jobs start in order, and as a rule
// on one thread. If that is stuck in a job, another is started for the rest, up to `most_threads`. Jobs that
// are queued still run after the queue is destroyed.
class Errands {
 public:
  explicit Errands(asio::io_context& loop, size_t most_threads = 1);

  // Call these on the loop. The job is destroyed on the thread that ran it.
  template <typename Job>
  void add(Job job) {
    push(std::packaged_task<void()>(std::move(job)));
  }

  // `then` is called on the loop afterwards, with a std::future that holds the job's result or exception.
  template <typename Job, typename Then>
  void add(Job job, Then then) {
    add([&loop = loop_, job = std::optional<Job>(std::move(job)), then = std::move(then)]() mutable {
      std::packaged_task<std::invoke_result_t<Job&>()> task(std::ref(*job));
      task();
      job.reset();
      asio::post(loop,
                 [then = std::move(then), result = task.get_future()]() mutable { then(std::move(result)); });
    });
  }

  // For a caller that can afford to wait a limited time for the result.
  template <typename Job>
  auto start(Job job) {
    std::packaged_task<std::invoke_result_t<Job&>()> task(std::move(job));
    auto result = task.get_future();
    add(std::move(task));
    return result;
  }
  // Waits for a result while the loop is not running. It does the work of the loop's timer meanwhile, which
  // is to notice a job that is stuck.
  template <typename Result>
  bool await(const std::future<Result>& result, std::chrono::steady_clock::time_point deadline) {
    for (uint64_t started = 0; result.wait_for(kStuck) != std::future_status::ready;) {
      if (std::chrono::steady_clock::now() > deadline) return false;
      started = relieve(started);
    }
    return true;
  }

 private:
  struct Queue;

  // A queue that has not moved for so long gets another thread.
  static constexpr std::chrono::milliseconds kStuck{5};

  // Takes and returns the count of jobs that have started.
  uint64_t relieve(uint64_t before);
  void push(std::packaged_task<void()> job);

  asio::io_context& loop_;
  std::shared_ptr<Queue> queue_;
};

}  // namespace nearwire::agent
