// The socket in the state folder on which commands arrive. It is made again if someone empties the folder.
// The folder's disk may be frozen, so the main thread never touches the socket's name.
#pragma once

#include <filesystem>
#include <optional>

#include "agent/daemon/server.hpp"
#include "agent/vms/errands.hpp"

namespace nearwire::agent {

class ControlSocket {
 public:
  // `folder_was_emptied` is called each time that the socket has had to be made again. Throws if the socket
  // cannot be made, unless the disk is slow to say so: then the loop throws later.
  ControlSocket(asio::io_context& loop, std::filesystem::path path, Server::Protocol protocol,
                std::function<void()> folder_was_emptied);

  // Starts a look at whether the socket is still in the folder.
  void check();
  // Takes no more callers, and removes the socket's name.
  void close();

 private:
  void serve(base::Descriptor listener);

  asio::io_context& loop_;
  std::filesystem::path path_;
  Server::Protocol protocol_;
  std::function<void()> folder_was_emptied_;
  Errands disk_;
  bool is_checking_ = false;
  bool is_closed_ = false;
  std::optional<Server> server_;
};

}  // namespace nearwire::agent
