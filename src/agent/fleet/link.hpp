// Keeps one peer's recorded datagrams from counting twice, without clocks or stored state.
//
// An agent picks a random session each time it starts, and numbers its datagrams. Within a session that is
// already trusted, only a higher number is accepted. Another session is trusted once it repeats the challenge
// that this side currently sends to that peer, and the challenge then changes. So a datagram of an earlier
// session, of either side, never holds the right response.
#pragma once

#include "agent/fleet/message.hpp"

namespace nearwire::fleet {

class Link {
 public:
  enum class Verdict {
    kFresh,
    kNewSession,  // and fresh
    kUnproven,    // answer with the challenge, in case it is genuine
    kRepeated,
  };

  // `challenge` is random.
  explicit Link(uint64_t challenge) : challenge_(challenge) {}

  [[nodiscard]] bool established() const { return session_ != 0; }

  Verdict admit(const Message& message) {
    const bool same = established() && message.session == session_;
    if (same && message.counter <= counter_) return Verdict::kRepeated;
    if (!same && message.response != challenge_) return Verdict::kUnproven;
    session_ = message.session;
    counter_ = message.counter;
    response_ = message.challenge;
    if (same) return Verdict::kFresh;
    ++challenge_;
    return Verdict::kNewSession;
  }

  void stamp(Message& message) const {
    message.challenge = challenge_;
    message.your_session = session_;
    if (message.response == 0) message.response = response_;
  }

 private:
  uint64_t challenge_;
  uint64_t session_ = 0;
  uint64_t counter_ = 0;
  uint64_t response_ = 0;
};

}  // namespace nearwire::fleet
