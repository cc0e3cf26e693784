// When moving a connection to rings pays.
//
// Pairing costs as much as some tens of messages save, and a new channel as much as some hundreds. Nobody
// knows how long a connection will last, but those of one service tend to be alike. So each service has a
// level, and a connection is offered once it has shown the traffic that the level asks for. One that then
// ends without having paid raises the level, which doubles that traffic. One that pays lowers it. Connections
// of a few requests are soon never offered, and a long one always is. A level also sinks with time, since a
// service that offers nothing could never learn that its connections would pay again.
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

  // A level sinks by one in each period of this many nanoseconds.
  static constexpr int64_t kPeriod = int64_t{1} << 30;

  [[nodiscard]] uint8_t of(uint8_t service, int64_t now) const {
    const uint32_t periods_left = zero_at_[service].load() - period_of(now);
    return periods_left <= kHighest ? periods_left : 0;
  }

  // `level` is that at which the connection was offered, so many connections that were open at once move it
  // one step.
  void note_loss(uint8_t service, uint8_t level, int64_t now) {
    set(service, std::clamp<uint8_t>(level + 1, of(service, now), kHighest), now);
  }
  void note_gain(uint8_t service, uint8_t level, int64_t now) {
    set(service, std::min<uint8_t>(of(service, now), std::max<uint8_t>(level, 1) - 1), now);
  }

 private:
  static uint32_t period_of(int64_t time) { return static_cast<uint32_t>(time / kPeriod); }
  void set(uint8_t service, uint8_t level, int64_t now) {
    zero_at_[service].store_release(period_of(now) + level);
  }

  channel::Atomic<uint32_t> zero_at_[256];  // the period in which each level will have sunk to 0
};

}  // namespace nearwire::guest
