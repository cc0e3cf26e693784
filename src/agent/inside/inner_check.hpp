#pragma once

#include <asio/io_context.hpp>
#include <future>

#include "agent/fleet/check/sweeper.hpp"
#include "agent/serial/messages.hpp"

namespace nearwire::agent::inside {

// Resets this VM's connections whose peers have died. The fleet's rulings come from the host, in this VM's
// time. With no host, it resets nothing.
class InnerCheck {
 public:
  // `tell_host` is false if there is none.
  InnerCheck(asio::io_context& loop, int netns, std::function<bool(const serial::ToHost&)> tell_host);
  ~InnerCheck() { lose_host(); }
  InnerCheck(const InnerCheck&) = delete;
  InnerCheck& operator=(const InnerCheck&) = delete;

  void hear(const fleet::RemoteNews& news);
  void hear(const serial::Ruled& answer);
  void lose_host();

 private:
  // On the Sweeper's threads.
  fleet::Ruling consult(const sockets::Address& peer, fleet::Time heard);
  void relay(std::span<const fleet::SocketQuery> queries);

  asio::io_context& loop_;
  std::function<bool(const serial::ToHost&)> tell_host_;
  std::map<Ticket, std::promise<fleet::Ruling>> awaited_;
  Ticket tickets_ = 0;
  fleet::Sweeper sweeper_;
};

}  // namespace nearwire::agent::inside
