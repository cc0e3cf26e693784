// The steps that a live channel and one left by an earlier agent have in common.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "agent/vms/process.hpp"
#include "agent/vms/vm.hpp"
#include "protocol/channel/layout.hpp"

namespace nearwire::agent {

// What a channel's memfd is called. Unlike its content, guests cannot change it.
struct ChannelName {
  uint32_t layout_version;
  uint64_t id;
  std::array<pid_t, 2> pids;  // by side

  [[nodiscard]] std::string text() const;
  static std::optional<ChannelName> parse(const std::string& text);
};

// One end of a slot, and the socket that it stands for.
struct Tenant {
  Vm& vm;
  const Process& process;
  channel::Tenancy& tenancy;
  uint64_t cookie;
};

// Makes the socket send a reset if its process dies, and keep a first urgent byte, as it would with unread
// bytes in the kernel.
void set_linger(const Tenant& reader);

// Sends a window probe on the kernel's connection, so that firewalls on its way keep their state.
void send_probe(const Tenant& sender);

// Tells a hypervisor that the channel is sealed, in a place that a scribbling guest does not reach.
void mark_sealed(int memfd);

// Even if `sleeping` is clear: whoever cleared it may have been frozen or killed before it could wake anyone.
void wake_sleepers(channel::Ring& ring);

}  // namespace nearwire::agent
