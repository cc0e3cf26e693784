// The ports whose connections take no slot by their tickets. The agent writes them in each mailbox.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <initializer_list>

#include "protocol/channel/atomic.hpp"

namespace nearwire::wire {

// Those of conntrack's helpers for FTP, H.323, PPTP, SIP, SANE and IRC.
inline constexpr std::array<uint16_t, 6> kHelpersPorts{21, 1720, 1723, 5060, 6566, 6667};

class PortRanges {
 public:
  // `ports` are in order. If they make too many ranges, the last takes in all that are left, and it is false.
  template <typename Ports>
  bool assign(const Ports& ports) {
    uint32_t next[kMost] = {};
    uint32_t count = 0;
    bool is_exact = true;
    for (const uint32_t port : ports) {
      const bool is_apart = count == 0 || port > last_of(next[count - 1]) + 1;
      is_exact &= !is_apart || count < kMost;
      if (is_apart && count < kMost) next[count++] = port << 16;
      next[count - 1] = first_of(next[count - 1]) << 16 | port;
    }
    // A reader must not miss a range that only changes its place.
    changes_.store(changes_.load() | 1);
    for (uint32_t index = 0; index < kMost; ++index) ranges_[index].store(next[index]);
    changes_.fetch_add(1);
    return is_exact;
  }

  // Also true while they change.
  [[nodiscard]] bool has_any_of(std::initializer_list<uint16_t> ports) const {
    const uint32_t changes = changes_.load();
    for (const auto& each : ranges_) {
      const uint32_t range = each.load();
      if (range == 0) break;
      if (std::ranges::any_of(
              ports, [=](uint32_t port) { return port >= first_of(range) && port <= last_of(range); }))
        return true;
    }
    return changes % 2 != 0 || changes_.load() != changes;
  }

 private:
  static constexpr uint32_t kMost = 31;

  static uint32_t first_of(uint32_t range) { return range >> 16; }
  static uint32_t last_of(uint32_t range) { return range & 0xffff; }

  channel::Atomic<uint32_t> changes_;
  channel::Atomic<uint32_t> ranges_[kMost];
};

}  // namespace nearwire::wire
