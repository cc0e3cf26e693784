// Carries the messages where the broker and the local part are in one process, as they are for namespaces.
#pragma once

#include <asio/post.hpp>
#include <deque>

#include "agent/messages/messages.hpp"

namespace nearwire::agent {

// The local part gets each message at once, which keeps a migration's pause short and frees a door's address
// for the VM's next admission. The broker's messages wait for the loop, so it never hears one in mid-change.
class Link {
 public:
  explicit Link(asio::io_context& loop) : loop_(loop) {}

  // Before the first message.
  void connect(to_broker::Line broker, to_local::Line local) {
    broker_ = std::move(broker);
    local_ = std::move(local);
  }

  to_local::Line to_local() {
    return [this](to_local::Message message) { local_(std::move(message)); };
  }

  to_broker::Line to_broker() {
    return [this](to_broker::Message message) {
      waiting_.push_back(std::move(message));
      if (waiting_.size() == 1) asio::post(loop_, [this] { deliver(); });
    };
  }

  // Gives the broker what waits, without the loop. Never call it from within either part.
  void deliver() {
    for (; !waiting_.empty(); waiting_.pop_front()) broker_(std::move(waiting_.front()));
  }

 private:
  asio::io_context& loop_;
  to_broker::Line broker_;
  to_local::Line local_;
  std::deque<to_broker::Message> waiting_;
};

}  // namespace nearwire::agent
