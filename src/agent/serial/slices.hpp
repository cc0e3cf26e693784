// The memory that VMs with kernels of their own share.
//
// A region is a memfd of the host that is plugged into exactly two VMs, as an ivshmem device in each. It is
// cut into slices, and a slice holds one channel. A VM's devices are numbered by the root ports that they are
// in. Device 0 is no region: it has an interrupt for each slice of the others.
#pragma once

#include "agent/channels/channel_file.hpp"

namespace nearwire::agent::serial {

inline constexpr uint32_t kSlices = 16;  // in a region
inline constexpr size_t kSliceBytes = size_t{2} << 20;
inline constexpr size_t kRegionBytes = kSlices * kSliceBytes;
inline constexpr uint32_t kSliceBlocks =
    (kSliceBytes - offsetof(channel::Channel, pool)) / channel::kBlockBytes;

inline constexpr uint32_t kInterruptDevice = 0;
inline constexpr uint32_t kMostDevices = 64;
// What each device calls the other VM. Its own number is 0, since QEMU migrates no other.
inline constexpr uint32_t kPeer = 1;

// The interrupt of a region's first slice. For one past the last device, it is the number of interrupts.
constexpr uint32_t first_interrupt_of(uint32_t device) {
  return (device - 1) * kSlices;
}

// Maps the slice that begins at `offset`. The rest of the channel is private memory, so no index that a guest
// has written leads into the next slice.
std::shared_ptr<ChannelFile> map_slice(int file, size_t offset);

}  // namespace nearwire::agent::serial
