#pragma once

#include <memory>

#include "agent/channels/channel_file.hpp"

namespace nearwire::agent {

// One side of a channel that is in a device's memory, and so is not among its process's memfds.
struct DeviceChannel {
  // The agent inside the VM signs its own side's leases, and its successor knows no channel's id.
  static constexpr uint64_t kIdInLeases = 0;

  std::shared_ptr<ChannelFile> file;
  pid_t pid;
  uint32_t side;
};

}  // namespace nearwire::agent
