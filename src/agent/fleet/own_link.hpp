// What a judge knows of its own link. While that is slow, another host's silence proves nothing.
#pragma once

#include <algorithm>
#include <bitset>
#include <utility>

#include "agent/fleet/timing.hpp"

namespace nearwire::fleet {

class OwnLink {
 public:
  // Something came from another host or its VMs.
  void note_traffic(Time time) { traffic_ = std::max(traffic_, time); }
  // The answer to a packet that was sent at `asked` has come from some host, at `answered`.
  void note_round_trip(Time asked, Time answered) {
    (late_ <<= 1).set(0, answered - asked > kTick / 2);
    if (asked < round_trip_) return;
    if (round_trip_ != kNever && asked - round_trip_ > kPressingAt) reconnected_ = asked;
    const Time lag = std::max(0ms, answered - asked);
    lag_ = std::exchange(round_trip_, asked) == asked ? std::min(lag_, lag) : lag;
  }

  // Of a datagram that has just come. One slow sender is no sign of a queue here.
  void note_transit(Time transit, Time now) {
    (waited_ <<= 1).set(0, transit > kTick);
    if (waited_.count() >= waited_.size() / 4) delayed_ = now;
  }
  // Call it in each round. If many hosts miss probes while packets wait, a full queue is dropping them.
  void note_losses(bool are_many, Time now) {
    if (are_many && now - delayed_ < kPatience) dropped_ = now;
    drops_ = now - dropped_ < kShortCut;
  }

  [[nodiscard]] Time lag() const { return lag_; }
  // A queue is in front of this host, or between it and most others. It then sends little.
  [[nodiscard]] bool is_slow() const { return lag_ >= kTick || drops_ || late_.count() >= late_.size() / 2; }
  [[nodiscard]] bool is_unanswered(Time now) const { return now - round_trip_ > 2 * kHeartbeat; }
  // Queues keep their order, so none still holds a packet from before then.
  [[nodiscard]] bool has_drained(Time time) const { return round_trip_ > time; }
  [[nodiscard]] bool seems_cut(Time now) const { return is_unanswered(now) && traffic_ < now - kHeartbeat; }
  // A queue stops the answers too, and its traffic is listened for only once they have been missed.
  [[nodiscard]] bool is_surely_cut(Time now) const {
    return now - std::max(round_trip_, traffic_) > kShortCut;
  }
  [[nodiscard]] Time answered_since(Time now) const {
    return now - round_trip_ > kPressingAt ? now : reconnected_;
  }

  // True if the questions asked from `asked` on, or their answers, may be in a queue.
  //
  // A cut stops what comes in and the answers together. A queue on the way out stops only the answers, and
  // one on the way in lets through the traffic that fills it. Queues keep their order, so once a late packet
  // has had its answer, the probes before it have had their chance. After kLongestQueue, a link that only
  // brings packets in counts as cut.
  [[nodiscard]] bool is_congested(Time asked, Time now) const {
    const Time last_asked = asked + kLeastRounds * kTick;
    if (lag_ >= kTick && now < last_asked + lag_) return true;
    return traffic_ > round_trip_ + 2 * kHeartbeat && now - traffic_ < kShortCut - kHeartbeat &&
           round_trip_ < last_asked && now - asked < kLongestQueue;
  }

 private:
  Time traffic_ = kNever;
  Time round_trip_ = kNever;  // when the last packet that has had an answer was sent
  Time lag_{};                // how long that answer took
  std::bitset<16> late_;      // which of the last answers were late
  std::bitset<16> waited_;    // the same of datagrams
  Time delayed_ = kNever;
  Time dropped_ = kNever;
  bool drops_ = false;
  Time reconnected_ = kNever;  // when answers last began again, after a time with none
};

}  // namespace nearwire::fleet
