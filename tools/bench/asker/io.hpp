// The ways to move bytes through a socket, behind one interface. Each thread has its own.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "bench/asker/options.hpp"

namespace nearwire::bench {

class Io {
 public:
  virtual ~Io() = default;

  // Sends all of `bytes`, waiting for room as needed.
  virtual void send(int socket, std::string_view bytes) = 0;
  // One call's worth: no bytes if it would block, and nothing at the end of the stream.
  virtual std::optional<std::string_view> receive(int socket) = 0;
};

// sendfile and splice can send only parts of `payload`, which they keep in a file.
std::unique_ptr<Io> make_io(const AskerOptions& options, std::string_view payload, bool serving);

}  // namespace nearwire::bench
