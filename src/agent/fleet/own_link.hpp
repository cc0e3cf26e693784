// What a judge knows of its own link. While that is slow, another host's silence proves nothing.
#pragma once

#include <algorithm>
#include <utility>

#include "agent/fleet/timing.hpp"

namespace nearwire::fleet {

class OwnLink {
 public:
  // Something came from another host or its VMs.
  void note_traffic(Time time) { traffic_ = std::max(traffic_, time); }
  // The answer to a packet that was sent at `asked` has come from some host, at `answered`.
  void note_round_trip(Time asked, Time answered) {
    if (asked < round_trip_) return;
    if (round_trip_ != kNever && asked - round_trip_ > kPressingAt) reconnected_ = asked;
    const Time lag = std::max(0ms, answered - asked);
    lag_ = std::exchange(round_trip_, asked) == asked ? std::min(lag_, lag) : lag;
  }

  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }

  [[nodiscard]] Time lag() const { return lag_; }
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
    if (is_overloaded_ || (lag_ >= kTick && now < last_asked + lag_)) return true;
    return traffic_ > round_trip_ + 2 * kHeartbeat && now - traffic_ < kShortCut - kHeartbeat &&
           round_trip_ < last_asked && now - asked < kLongestQueue;
  }

 private:
  Time traffic_ = kNever;
  Time round_trip_ = kNever;   // when the last packet that has had an answer was sent
  Time lag_{};                 // how long that answer took
  Time reconnected_ = kNever;  // when answers last began again, after a time with none
  bool is_overloaded_ = false;
};

}  // namespace nearwire::fleet
