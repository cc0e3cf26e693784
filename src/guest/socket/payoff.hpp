// When moving a connection to rings pays.
//
// Pairing costs as much as some tens of messages save, and a new channel as much as some hundreds. Nobody
// knows how long a connection will last, but those of one service tend to be alike. So each service has a
// level, and a connection is offered once it has shown the traffic that the level asks for. One that then
// ends without having paid raises the level, which doubles that traffic. One that pays lowers it. Connections
// of a few requests are soon never offered, and a long one always is.
//
// A service that offers nothing could never learn that its connections would pay again. So its level also
// sinks, but only once its connections have carried a hundred times what a wasted offer costs. That bounds
// the waste by the traffic, however slowly the traffic comes.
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

  // A level sinks after this much traffic, and at most once in each period of this many nanoseconds.
  static constexpr uint32_t kPointsToSink = 100 * kPointsForSlot;
  static constexpr int64_t kPeriod = int64_t{1} << 30;
  // Opening and closing a connection count as this much traffic.
  static constexpr uint32_t kPointsForConnection = 8;

  [[nodiscard]] uint8_t of(uint8_t service) const { return services_[service].level.load(); }

  // `level` is that at which the connection was offered, so many connections that were open at once move it
  // one step.
  void note_loss(uint8_t service, uint8_t level) {
    set(service, std::clamp<uint8_t>(level + 1, of(service), kHighest));
  }
  void note_gain(uint8_t service, uint8_t level) {
    set(service, std::min<uint8_t>(of(service), std::max<uint8_t>(level, 1) - 1));
  }
  // A forked child may exit without closing its socket, and so without judging its offer. So one child at a
  // time is on trial, and a later one that finds it dead with its offer unpaid counts the loss. A child that
  // outlives the trial proves nothing either way, and the next trial is twice as long. So a pool of
  // servers that stay raises no level.
  template <typename IsAlive>
  void put_on_trial(uint8_t service, uint32_t child, int64_t now, IsAlive is_alive) {
    constexpr int64_t kFirstTrial = kPeriod / 8;
    constexpr int kMostDoublings = 7;
    Service& state = services_[service];
    const uint32_t last = state.on_trial.load();
    const bool is_living = last != 0 && is_alive(last);
    const uint8_t doublings = state.doublings.load();
    if (is_living && now - state.trial_began.load() < kFirstTrial << doublings) return;
    if (last != 0 && !is_living) note_loss(service, of(service));
    if (is_living || last == 0)
      state.doublings.store(is_living ? std::min(doublings + 1, kMostDoublings) : 0);
    state.trial_began.store(now);
    state.on_trial.store(child);
  }
  // For a child that judges its own offer.
  void end_trial(uint8_t service, uint32_t child) { services_[service].on_trial.compare_exchange(child, 0); }

  // For a connection that ends with no offer to judge.
  void note_unoffered(uint8_t service, uint32_t points, int64_t now) {
    Service& state = services_[service];
    const uint8_t level = state.level.load();
    if (level == 0) return;
    const uint32_t earlier = state.points.load();
    const auto period = static_cast<uint32_t>(now / kPeriod);
    if (earlier < kPointsToSink) {
      state.points.store_release(earlier + points + kPointsForConnection);
    } else if (state.sank_in.load() != period) {
      state.sank_in.store_release(period);
      set(service, level - 1);
    }
  }

 private:
  struct Service {
    channel::Atomic<uint8_t> level;
    channel::Atomic<uint8_t> doublings;  // of the trial's length
    channel::Atomic<uint32_t> points;    // of unoffered connections, since the level was last set
    channel::Atomic<uint32_t> sank_in;   // the period in which the level last sank
    channel::Atomic<uint32_t> on_trial;  // a process id, or 0
    channel::Atomic<int64_t> trial_began;
  };

  void set(uint8_t service, uint8_t level) {
    services_[service].points.store_release(0);
    services_[service].level.store_release(level);
  }

  Service services_[256];
};

}  // namespace nearwire::guest
