// All that the agent knows of release 0.4.0's programs: how to send them to TCP. That release's agent seals
// its channels as it goes, so this matters only if it was killed, or a VM has yet to unmap one.
#pragma once

#include <optional>

#include "agent/channels/channel_file.hpp"
#include "agent/processes/process.hpp"

namespace nearwire::agent::last_release {

inline constexpr uint32_t kLayoutVersion = 3;
// Its mailbox begins as today's does, so its programs can be paged.
inline constexpr uint32_t kWireVersion = 5;

// For the one process's sides. Returns whether the channel was open, or nothing if the file is unfit.
std::optional<bool> seal_channel(const Process& process, const ChannelName& name, int file);

}  // namespace nearwire::agent::last_release
