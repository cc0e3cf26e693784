#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "base/descriptor.hpp"

namespace nearwire::agent::qemu {

// A stream to the Unix socket at `path`, on which no call waits for longer than half a minute.
base::Descriptor connect_to(const std::string& path);
void limit_waits(int socket);

// A conversation in QMP. Each call waits for QEMU, and throws with QEMU's own words if that refuses.
class Monitor {
 public:
  // Gets each of QEMU's events, within whichever call reads it.
  using Listener = std::function<void(const nlohmann::json& event)>;

  Monitor(const std::string& path, Listener listener);

  // `enclosed` is a descriptor, for the commands that take one.
  nlohmann::json execute(const std::string& command,
                         const nlohmann::json& arguments = nlohmann::json::object(), int enclosed = -1);
  // Reads the events that have come. False once QEMU has ended.
  bool hear_events();

  // Readable when there are any.
  [[nodiscard]] int descriptor() const { return socket_.get(); }
  [[nodiscard]] pid_t pid() const { return pid_; }

 private:
  nlohmann::json receive();

  base::Descriptor socket_;
  Listener listener_;
  std::string received_;
  uint64_t commands_ = 0;
  pid_t pid_ = 0;  // of the writer. The socket may have been made by another process, such as libvirt
  bool is_closed_ = false;
};

}  // namespace nearwire::agent::qemu
