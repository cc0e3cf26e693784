// Waits for all the sessions' sockets at once.
//
// A wake-up costs the agent several times what a message does. So while messages keep trickling in, it hears
// them in rounds, and rests in between. A burst after a quiet spell is heard at once, and so is a listener
// that is urgent. See journal/pairing-in-rounds.md.
#pragma once

#include <asio/posix/stream_descriptor.hpp>

#include "agent/common/scheduling.hpp"
#include "base/descriptor.hpp"

namespace nearwire::agent {

class Hearing {
 public:
  static constexpr std::chrono::milliseconds kRest{32};

  class Listener {
   public:
    virtual ~Listener() = default;
    // Gets epoll's events, once for each change. It must not end any listener.
    virtual void hear(uint32_t events) = 0;
  };

  explicit Hearing(asio::io_context& loop);
  Hearing(const Hearing&) = delete;
  Hearing& operator=(const Hearing&) = delete;
  ~Hearing() { stop_waiting(); }

  // False if the descriptor cannot be watched. It begins as urgent.
  bool add(int descriptor, Listener& listener);
  void set_wants_room(int descriptor, Listener& listener, bool wants_room);
  // Whether its messages end a rest.
  void set_urgent(int descriptor, bool is_urgent);
  void remove(int descriptor);

  // A program is waiting for the answers, so the next rounds come with no rest.
  void hurry();

 private:
  static constexpr int kRoundsInBurst = 256;
  // Enough for the other end's offer and a new channel.
  static constexpr int kRoundsInHurry = 8;
  // With fewer, a rest gathers few messages.
  static constexpr int kListenersForRests = 32;

  void await_round();
  void await_urgency();
  void hold_round();
  void stop_waiting();

  base::Descriptor set_;
  asio::posix::stream_descriptor
      waiter_;  // has `set_`, except in a rest: it would wake the loop all the same
  asio::posix::stream_descriptor urgent_;  // a second set
  asio::steady_timer rest_;
  int listeners_ = 0;
  int hurried_rounds_ = 0;       // that are left
  Clock::time_point rested_at_;  // when it would be done, had it rested after every round
};

}  // namespace nearwire::agent
