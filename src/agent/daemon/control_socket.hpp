// The socket in the state folder on which commands arrive. It is made again if someone empties the folder.
// The folder's disk may be frozen, so the main thread never touches the socket's name. For the same
// reason each worker leaves the socket to the next, by way of the supervisor.
#pragma once

#include <filesystem>
#include <optional>

#include "agent/common/errands.hpp"
#include "agent/daemon/server.hpp"

namespace nearwire::agent {

class ControlSocket {
 public:
  // `inherited` is the last worker's socket, if there is one. `renewed` is called on the loop each time that
  // a new socket has been made. Throws if one cannot be made, unless the disk is slow to say so: then the
  // loop throws later.
  ControlSocket(asio::io_context& loop, std::filesystem::path path, base::Descriptor inherited,
                Server::Protocol protocol, std::function<void()> renewed);

  // -1 while there is no socket.
  [[nodiscard]] int descriptor() const { return server_ ? descriptor_ : -1; }

  // Starts a look at whether callers can still reach the socket.
  void check();
  // Takes no more callers. The socket's name is removed, unless a successor will answer them.
  void close(bool has_successor);

 private:
  void serve(base::Descriptor listener);

  asio::io_context& loop_;
  std::filesystem::path path_;
  Server::Protocol protocol_;
  std::function<void()> renewed_;
  Errands disk_;
  bool is_checking_ = false;
  bool is_closed_ = false;
  std::optional<Server> server_;
  int descriptor_ = -1;  // the server's
};

}  // namespace nearwire::agent
