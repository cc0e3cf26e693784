// Whether a connection that lasts is busy enough for rings. payoff.hpp deals with those that do not last.
//
// A pool of connections that expire has a few busy ones and many that carry a request now and then. All reach
// any small count of points, so only their pace tells them apart. A connection is offered if, at its pace, it
// will carry a slot's cost in the time that connections of its service usually have left.
//
// A new channel needs a higher pace, and only the agent knows when one is needed. If it refuses for that
// reason, the service holds back its other quiet connections too, until the agent gives it slots again.
#pragma once

#include "guest/socket/payoff.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::guest {

// How often a connection is used. All times here are in milliseconds.
class Pace {
 public:
  static constexpr uint32_t kLongestGap = UINT16_MAX;

  void begin(int64_t now) { born_at_ = since_ = now; }
  [[nodiscard]] bool has_begun() const { return born_at_ != 0; }
  [[nodiscard]] int64_t age(int64_t now) const { return has_begun() ? now - born_at_ : 0; }

  // Old traffic fades, so that a connection which has been idle for hours is soon seen to be busy.
  void add(uint32_t points, int64_t now) {
    constexpr int64_t kMemory = 8000;
    points_ = std::min<uint32_t>(points_ + points, 2 * kMemory);
    const int64_t span = now - since_;
    if (span < 2 * kMemory) return;
    points_ = (points_ * kMemory + span / 2) / span;
    since_ = now - kMemory;
  }

  // The time from one point to the next, lately or over a life of `all_points`, whichever is less. A
  // connection is often opened for its first request, so that says nothing of its pace.
  [[nodiscard]] uint32_t gap(uint64_t all_points, int64_t now) const {
    const auto over = [](int64_t span, uint64_t points) {
      constexpr uint32_t kRequest = 2;
      if (points <= kRequest) return kLongestGap;
      return static_cast<uint32_t>(
          std::min<uint64_t>(std::max<int64_t>(span, 0) / (points - kRequest), kLongestGap));
    };
    return has_begun() ? std::min(over(now - since_, points_), over(age(now), all_points)) : 0;
  }

 private:
  int64_t born_at_ = 0;
  int64_t since_ = 0;
  uint32_t points_ = 0;  // since then
};

// What one process has learnt of one service. Any thread may call anything: a lost change does no harm.
class Prospects {
 public:
  // Shorter lives are the business of the levels.
  static constexpr int64_t kShortestLife = 2000;

  [[nodiscard]] uint16_t connections() const { return connections_.load(); }

  void note_opening(int64_t now) {
    if (connections() == 0) last_end_.store_release(now);
    connections_.store_release(connections() + 1);
  }

  // The first connections to end are the short-lived ones, so
  // the rate of endings counts too: if one of n ends each second, they last n seconds.
  void note_end(int64_t age, int64_t now) {
    constexpr int64_t kLongestLife = 600'000;
    const int64_t open = connections();
    if (open > 0) connections_.store_release(open - 1);
    if (age < kShortestLife) return;
    const int64_t sample = std::max(age, open * static_cast<uint32_t>(now - last_end_.exchange(now)));
    const int lives = std::min(lives_.load() + 1, kLivesInMean);
    const int64_t life = life_.load();
    life_.store_release(life + (std::min<int64_t>(sample, kLongestLife) - life) / lives);
    lives_.store_release(lives);
  }

  // The agent has found a connection with this gap too quiet for a new channel. It would have taken `enough`.
  void note_refusal(uint32_t gap, uint16_t enough = wire::Offer::kGapForChannel) {
    longest_gap_.store_release(std::max<uint32_t>(gap / kStep, enough));
  }
  [[nodiscard]] bool was_refused() const { return longest_gap_.load() != 0; }
  void note_slot() {
    const uint32_t wider = longest_gap_.load() * kStep;
    longest_gap_.store_release(wider < Pace::kLongestGap ? wider : 0);
  }

  // One that has outlived the others is taken to go on for half as long again.
  [[nodiscard]] bool is_too_quiet(uint32_t gap, int64_t age) const {
    const uint32_t longest = longest_gap_.load();
    if (longest != 0 && gap > longest) return true;
    return lives_.load() >= kLivesToJudge &&
           int64_t{gap} * kColdPointsForSlot > std::max(life_.load() - age, age / 2);
  }

 private:
  // A rare message costs TCP twice what a frequent one does, since its sockets have left the caches. And a
  // pace is judged by a few calls, after which a busy connection that was held back loses more than a quiet
  // one that was offered. See journal/pairing-on-a-dense-host.md.
  static constexpr uint32_t kColdPointsForSlot = kPointsForSlot / 4;
  static constexpr int kLivesToJudge = 4;
  static constexpr int kLivesInMean = 16;
  static constexpr uint32_t kStep = 8;

  channel::Atomic<uint32_t> life_;         // a moving mean
  channel::Atomic<uint32_t> last_end_;     // modulo 2^32
  channel::Atomic<uint16_t> connections_;  // that are open
  channel::Atomic<uint16_t> longest_gap_;  // that is worth an offer, or 0 for any
  channel::Atomic<uint8_t> lives_;         // that have gone into the mean, up to kLivesInMean
};

}  // namespace nearwire::guest
