// When moving a connection to rings pays.
//
// Pairing costs as much as some tens of messages save, and a new channel as much as some hundreds. Nobody
// knows how long a connection will last, but those of one service tend to be alike. So each service has a
// level, and a connection is offered once it has shown the traffic that the level asks for. One that then
// ends without having paid raises the level, which doubles that traffic. One that pays lowers it. Connections
// of a few requests are soon never offered, and a long one always is.
//
// Traffic is counted in points: one for a call, and one more for each kBytesPerPoint.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "protocol/channel/atomic.hpp"

namespace nearwire::guest {

inline constexpr size_t kBytesPerPoint = 16384;

// What the rings must carry to make up for each.
inline constexpr uint32_t kPointsForSlot = 40;
inline constexpr uint32_t kPointsForChannel = 300;

// The levels of all services. A service is a listener's port, or an address that the process connects to.
// Services whose numbers collide share a level. Any thread may call anything: a lost change is made again by
// the next connection.
class Levels {
 public:
  // At this level, a connection that ends just after its offer has wasted about a hundredth of its cost.
  static constexpr uint8_t kHighest = 8;

  // A connection that serves one request stays under the least of these. In a process that has channels, a
  // slot costs little, and the start of a second request is enough.
  static uint32_t points_to_offer(uint8_t level, bool has_channels) {
    return level == 0 && has_channels ? 3 : 6U << level;
  }

  [[nodiscard]] uint8_t of(uint8_t service) const { return std::min(levels_[service].load(), kHighest); }

  // `level` is that at which the connection was offered, so many connections that were open at once move it
  // one step.
  void note_loss(uint8_t service, uint8_t level) {
    levels_[service].store_release(std::clamp<uint8_t>(level + 1, of(service), kHighest));
  }
  void note_gain(uint8_t service, uint8_t level) {
    levels_[service].store_release(std::min<uint8_t>(of(service), std::max<uint8_t>(level, 1) - 1));
  }

 private:
  channel::Atomic<uint8_t> levels_[256];
};

}  // namespace nearwire::guest
