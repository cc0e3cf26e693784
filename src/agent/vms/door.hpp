#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <functional>
#include <list>
#include <memory>

#include "agent/pairing/requests.hpp"
#include "agent/pairing/session.hpp"
#include "agent/repair/hand_back_service.hpp"

namespace nearwire::agent {

// The listener inside one VM's namespace. It follows each caller up to its first message.
class Door : public std::enable_shared_from_this<Door> {
 public:
  // Any but `hand_back` may be empty.
  struct Handlers {
    std::function<void(Session::Greeting)> greet;
    // Returns the descriptors that it does not keep.
    std::function<std::vector<base::Descriptor>(sockets::HandBackService::Request)> hand_back;
    std::function<void(int socket, const wire::Taken&)> taken;
    std::function<void(const wire::Unread&)> unread;
  };

  // Thrown if the address is in use.
  struct Taken : std::runtime_error {
    Taken(const std::string& what, bool root) : std::runtime_error(what), by_root(root) {}
    bool by_root;  // and so, presumably, by another host's agent
  };

  // Callers queue up until `open`.
  Door(asio::io_context& loop, Vm& vm, Handlers handlers, const char* address = wire::kAgentAddress);

  void open() { await_caller(); }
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
  void serve(const Request& request, base::Descriptor socket, std::vector<base::Descriptor> descriptors,
             const std::shared_ptr<void>& reserve);
  void greet(const wire::Hello& hello, base::Descriptor& socket, std::vector<base::Descriptor>& descriptors);

  Vm& vm_;
  Handlers handlers_;
  asio::posix::stream_descriptor listener_;
  asio::steady_timer pause_;
  Callers callers_;
  std::shared_ptr<void> reserve_ = std::make_shared<char>();  // only its copies count
};

}  // namespace nearwire::agent
