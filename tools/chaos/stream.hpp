// The stream program: plain socket code that knows nothing of Nearwire. It answers every connection to its
// listener, and keeps a number of calls of its own going to its peers.
#pragma once

#include <memory>

#include "base/descriptor.hpp"
#include "chaos/conversation.hpp"
#include "chaos/ledger.hpp"

namespace nearwire::chaos {

// A socket and its conversation. Each function makes one call, and returns its result or -errno.
class Connection {
 public:
  Connection(base::Descriptor socket, End& end, double pace);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  [[nodiscard]] int socket() const { return socket_.get(); }
  [[nodiscard]] const End& end() const { return *end_; }
  Conversation& conversation() { return conversation_; }

  void begin_connect();  // and finishes it, if the socket blocks
  void finish_connect();
  long write_some(std::span<std::byte> buffer);
  // Sets `drained` if the call returned less than it was asked for.
  long read_some(std::span<std::byte> buffer, bool& drained);
  // Writes if a write is due, and reads if not.
  void transfer_some(std::span<std::byte> buffer);
  void shut_down();
  void replace_socket(base::Descriptor copy) { socket_ = std::move(copy); }

 private:
  base::Descriptor socket_;
  End* end_;
  Conversation conversation_;
  unsigned calls_ = 0;
};

// Makes connections, and enters them in the record. For any thread.
class Switchboard {
 public:
  // `socket_flags` is 0 or SOCK_NONBLOCK, for the listener and every connection.
  Switchboard(const StreamSettings& settings, int socket_flags);

  [[nodiscard]] int listener() const { return listener_.get(); }
  [[nodiscard]] unsigned calls() const { return ledger_.settings().calls; }
  std::unique_ptr<Connection> dial();
  std::unique_ptr<Connection> answer();  // null if none is waiting

  // After SIGTERM the program finishes its calls and makes no more. It answers until it is killed.
  static bool winding_up();

 private:
  Ledger ledger_;
  int socket_flags_;
  base::Descriptor listener_;
};

enum class Readiness { kPoll, kEpollLevel, kEpollEdge };

[[noreturn]] void serve_with_threads(const StreamSettings& settings, bool changes_hands);
[[noreturn]] void serve_with_events(const StreamSettings& settings, Readiness readiness);

}  // namespace nearwire::chaos
