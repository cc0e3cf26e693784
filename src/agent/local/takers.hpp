// Copies a socket's unread ring bytes for a process that has taken the socket with pidfd_getfd, and so has no
// channel. Their holder need make no call, and may be stopped. Does the like for a process that waits on an
// epoll set in which another has ring sockets.
#pragma once

#include "base/descriptor.hpp"

#include <vector>

#include "agent/channels/channel_file.hpp"

namespace nearwire::agent {

// One side of a channel that is in a device's memory, and so is not among its process's memfds.
struct DeviceChannel {
  std::shared_ptr<ChannelFile> file;
  pid_t pid;
  uint32_t side;
};

// Answers a wire::Taken on `connection`. `holder` is a pidfd. It looks into that process, so it can block. In
// a VM that has departed it refuses a socket with unread ring bytes.
void answer_taker(int connection, int socket, int holder, int holders_descriptor, bool has_departed,
                  const std::vector<DeviceChannel>& device_channels);

}  // namespace nearwire::agent
