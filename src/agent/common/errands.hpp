// Jobs that someone else can make slow or endless, which therefore never run on the agent's loop. A VM can do
// that to any call that takes the lock of one of its sockets, closes one of its descriptors, or looks into
// one of its processes.
#pragma once

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <optional>

#include "base/jobs.hpp"

namespace nearwire::agent {

// A queue of jobs that can report to the loop.
class Errands : public base::JobQueue {
 public:
  explicit Errands(asio::io_context& loop, size_t most_threads = 1, Growth growth = Growth::kIfStuck)
      : JobQueue(most_threads, growth), loop_(loop) {}

  using JobQueue::add;

  // `then` is called on the loop afterwards, with a std::future that holds the job's result or exception.
  template <typename Job, typename Then>
  void add(Job job, Then then) const {
    add([&loop = loop_, job = std::optional<Job>(std::move(job)), then = std::move(then)]() mutable {
      std::packaged_task<std::invoke_result_t<Job&>()> task(std::ref(*job));
      task();
      job.reset();
      asio::post(loop,
                 [then = std::move(then), result = task.get_future()]() mutable { then(std::move(result)); });
    });
  }

 private:
  asio::io_context& loop_;
};

}  // namespace nearwire::agent
