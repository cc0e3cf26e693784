// What an agent keeps about the datagrams of one peer: whether each is new, and when it was sent.
//
// Replays. An agent picks a random session each time it starts, and numbers its datagrams. Within a session
// that is already trusted, only a higher number is accepted. Another session is trusted once it repeats the
// challenge that this side currently sends to that peer, and the challenge then changes. So a datagram of an
// earlier session, of either side, never holds the right response.
//
// Delays. A datagram's number also gives the sender's steady clock. The least difference between that and the
// time of reading belongs to a datagram that did not wait. It tells when each of the others was sent, however
// long it spent in the network's queues or in the socket of a frozen agent.
//
// Pauses. A hypervisor may stop a machine's clock with the machine, whose datagrams then seem to have waited
// for that long. Only a round trip tells the two apart, since no answer is older than its question.
#pragma once

#include <algorithm>
#include <utility>

#include "agent/fleet/message.hpp"

namespace nearwire::fleet {

class PeerLink {
 public:
  enum class Admission {
    kFresh,
    kNewSession,  // and fresh
    kUnproven,    // answer with the challenge, in case it is genuine
    kRepeated,
  };

  // `challenge` is random.
  explicit PeerLink(uint64_t challenge) : challenge_(challenge) {}

  [[nodiscard]] bool established() const { return session_ != 0; }
  [[nodiscard]] bool takes_requests() const { return can_be_asked(session_); }

  Admission admit(const Message& message) {
    const bool same = established() && message.session == session_;
    if (same && message.counter <= counter_) return Admission::kRepeated;
    if (!same && message.response != challenge_) return Admission::kUnproven;
    session_ = message.session;
    counter_ = message.counter;
    response_ = message.challenge;
    if (same) return Admission::kFresh;
    ++challenge_;
    offsets_ = {};
    return Admission::kNewSession;
  }

  // When an admitted datagram that is read `now` was sent, if it gives its sender's clock. It answers what
  // was asked at `asked`.
  std::optional<Time> sent_at(const Message& message, Time now, Time asked = kNever) {
    const std::optional<Time> clock = clock_in(message.counter);
    if (!clock) return std::nullopt;
    if (std::exchange(sampled_, now) < paused_until_) offsets_ = {};
    if (++offsets_.samples > kLeastSamples && now - offsets_.began > kClockWindow)
      offsets_ = {.earlier = offsets_.least, .began = now};
    offsets_.least = std::clamp(offsets_.least, asked - *clock, now - *clock);
    offsets_.earlier = std::max(offsets_.earlier, asked - *clock);
    return *clock + std::min(offsets_.least, offsets_.earlier);
  }

  // What its clock shows before then says nothing of later datagrams.
  void expect_pause(Time until) { paused_until_ = until; }

  // Call it for a datagram that seems to have waited. True if that is worth a round trip.
  bool try_to_check_clock(Time now) {
    if (now - checked_ < kShortCut) return false;
    checked_ = now;
    return true;
  }

  void stamp(Message& message) const {
    message.challenge = challenge_;
    message.your_session = session_;
    if (message.response == 0) message.response = response_;
  }

 private:
  static constexpr int kLeastSamples = 16;

  struct ClockOffsets {
    Time least = kForever;    // in this window
    Time earlier = kForever;  // the least in the one before
    Time began = kNever;
    int samples = 0;
  };

  uint64_t challenge_;
  uint64_t session_ = 0;
  uint64_t counter_ = 0;
  uint64_t response_ = 0;
  ClockOffsets offsets_{};
  Time sampled_ = kNever;
  Time checked_ = kNever;
  Time paused_until_ = kNever;
};

}  // namespace nearwire::fleet
