// Notices when a link of a VM gets its carrier back, as after a pause. No hypervisor reports that, and a
// reset that was sent to the VM meanwhile is lost.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <functional>
#include <map>
#include <string>
#include <thread>

namespace nearwire::fleet {

// Any thread may call, and no call waits for a VM.
class ReturningLinks {
 public:
  // It is called on this object's thread.
  using Returned = std::function<void(const std::string& vm)>;

  explicit ReturningLinks(Returned returned);
  ~ReturningLinks();
  ReturningLinks(const ReturningLinks&) = delete;
  ReturningLinks& operator=(const ReturningLinks&) = delete;

  void add(const std::string& vm, int netns);
  void remove(const std::string& vm);

 private:
  void await_messages(const std::string& vm);

  const Returned returned_;
  asio::io_context loop_;
  asio::executor_work_guard<asio::io_context::executor_type> work_{loop_.get_executor()};
  std::map<std::string, asio::posix::stream_descriptor> subscriptions_;  // on the loop
  std::jthread thread_;
};

}  // namespace nearwire::fleet
