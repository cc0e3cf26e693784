#pragma once

#include <asio/basic_socket_acceptor.hpp>
#include <asio/generic/stream_protocol.hpp>
#include <asio/io_context.hpp>
#include <functional>
#include <memory>
#include <string>

#include "base/descriptor.hpp"

namespace nearwire::agent {

// Answers requests that end in a delimiter: lines on the control socket, and HTTP heads for metrics. A
// request may have 64 KiB, and there may be 256 clients. One that is past either limit is told so and
// dropped. A client that takes over a minute on one exchange is dropped too.
class Server {
 public:
  // Call it once, on the loop, at once or later.
  using Reply = std::function<void(std::string answer)>;

  struct Protocol {
    std::string delimiter;
    bool many_requests;  // on one connection
    // The answer is not `awaited` if the client has closed its socket.
    std::function<void(const std::string& request, bool awaited, Reply reply)> answer;
    // The answer to a request that is not heard. One that finds the server `busy` may be made again.
    std::function<std::string(const std::string& complaint, bool busy)> refusal =
        [](const std::string& complaint, bool /*busy*/) { return complaint + '\n'; };
  };

  // Throws if the address is taken.
  Server(asio::io_context& loop, const asio::generic::stream_protocol::endpoint& address, Protocol protocol);
  // Takes over a Unix socket that is already listening.
  Server(asio::io_context& loop, base::Descriptor listener, Protocol protocol);
  ~Server();

 private:
  using Acceptor = asio::basic_socket_acceptor<asio::generic::stream_protocol>;
  struct State;
  class Client;

  Server(Acceptor acceptor, Protocol protocol);
  static void accept(const std::shared_ptr<State>& state);

  std::shared_ptr<State> state_;
};

}  // namespace nearwire::agent
