#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <functional>
#include <list>
#include <memory>

#include "agent/local/requests.hpp"
#include "agent/local/session.hpp"

namespace nearwire::agent {

// The listener inside one VM's namespace. It follows each caller up to its first message.
class Door : public std::enable_shared_from_this<Door> {
 public:
  struct Handlers {
    std::function<void(Session::Greeting)> greet;
    std::function<void(to_broker::AskedRecall)> recall;
  };

  // Callers queue up until `open`.
  Door(asio::io_context& loop, Site& site, Handlers handlers, base::Descriptor listener);

  void open() {
    if (!std::exchange(is_opened_, true)) await_caller();
  }
  // Hands on every first message that has been sent. Any later one fails, and the address is free on return.
  void close();

 private:
  struct Caller {
    asio::posix::stream_descriptor socket;
    Claim descriptor;
    std::shared_ptr<void> reserve;  // a copy of `reserve_`, if it came beyond its VM's share
  };
  using Callers = std::list<Caller>;

  // Wraps `task` as a completion handler that runs it in one of the VM's turns, unless the door has closed.
  auto in_turn(std::function<void()> task);
  void await_caller();
  void admit();
  bool accept_one();
  void hear(Callers::iterator caller);
  void serve(const Request& request, base::Descriptor socket, std::vector<base::Descriptor> descriptors);
  void greet(const wire::Hello& hello, base::Descriptor& socket, std::vector<base::Descriptor>& descriptors);

  Site& site_;
  Handlers handlers_;
  bool is_opened_ = false;
  asio::posix::stream_descriptor listener_;
  asio::steady_timer pause_;
  Callers callers_;
  std::shared_ptr<void> reserve_ = std::make_shared<char>();   // only its copies count
  std::shared_ptr<void> rousings_ = std::make_shared<char>();  // likewise
};

}  // namespace nearwire::agent
