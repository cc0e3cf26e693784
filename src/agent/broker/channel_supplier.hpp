#pragma once

#include "agent/messages/messages.hpp"

namespace nearwire::agent {

// Has the memory for channels between VMs with kernels of their own, which no memfd or bell can reach. The
// local part in each such VM adds its own descriptors to a Grant.
class ChannelSupplier {
 public:
  virtual ~ChannelSupplier() = default;

  // Whether `take` would succeed. If not, it may later.
  virtual bool prepare(std::array<VmId, 2> vms) = 0;
  // Memory that is all zero, and that no other VM reaches. `vms` are by side. Throws if there is none.
  virtual std::shared_ptr<ChannelFile> take(uint64_t channel, std::array<VmId, 2> vms) = 0;
};

}  // namespace nearwire::agent
