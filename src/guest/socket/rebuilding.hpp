// A hand-back as the socket's holders see it: the agent takes the kernel's socket apart, and rebuilds it with
// the saved bytes at the front of its queue. One holder asks, within its turn. The socket's stamp
// (protocol/wire/positions.hpp) and marks (marks.hpp) tell what came of it, even if the agent or that holder
// dies.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "guest/sys/kernel.hpp"
#include "protocol/wire/positions.hpp"

namespace nearwire::guest {

// Between processes. The first waits for the one that has the turn.
void take_turn(int descriptor);
bool try_to_take_turn(int descriptor);
void end_turn(int descriptor);

// It changes as each hand-back begins and ends.
long stamp_on(int descriptor);
// A stamp cannot tell, since the kernel recycles inodes with their times.
bool was_ever_rebuilt(int descriptor);
// Whether an agent is at work on the socket just now. Never waits.
bool is_being_rebuilt(int descriptor);

// The gate for a call on a kernel socket that another holder could have rebuilt (leaving.hpp). It lets a
// hand-back that is under way finish, and none begins while this exists. It never waits for the holder that
// asked, which may be stopped or dead. The caller has the sending turn, since threads share their marks.
class KeptIntact {
 public:
  explicit KeptIntact(int descriptor);
  ~KeptIntact();
  KeptIntact(const KeptIntact&) = delete;
  KeptIntact& operator=(const KeptIntact&) = delete;

 private:
  int descriptor_;
};

// Drops the connection so that even a program outside Nearwire reads an error, and never a clean end.
void fail_visibly(int descriptor);

// Puts an unconnected socket, which fails every call, in a descriptor's place. The connection's other holders
// lose nothing. If there is none, the close is a reset for as long as saved bytes are unread.
void spoil(int descriptor);

// The time that one of the program's calls may wait for agents. It is spent in naps, each of which
// counts for 100 ms at most, so that a paused VM spends next to none.
class HandBackPatience {
 public:
  explicit HandBackPatience(int seconds = wire::kHandBackPatienceSeconds) : whole_(time_for(seconds)) {}

  // After a success. Time runs out only on an agent that gets nothing done.
  void renew() { left_ = whole_; }
  // After a wait that was not for an agent.
  void renew_once() {
    if (!std::exchange(was_renewed_, true)) renew();
  }

  // Each is false once the time is used up.
  bool nap();
  // For a wait that can do without its answer. Those have one second between them.
  bool nap_briefly();
  [[nodiscard]] bool has_naps() const { return left_ > 0; }
  [[nodiscard]] bool has_brief_naps() const { return brief_left_ > 0; }
  bool await_input(long descriptor);

 private:
  // The work between naps takes a little time too.
  static constexpr int64_t time_for(int seconds) { return seconds * kSecond * 19 / 20; }

  int64_t whole_;
  int64_t left_ = whole_;
  int64_t brief_left_ = time_for(1);
  bool was_renewed_ = false;
};

// One request. It needs the turn.
class Rebuilding {
 public:
  enum Outcome {
    kUntouched,  // no agent has begun, or ever will
    kDone,
    kFailed,  // the connection has been dropped
  };

  // The caller removes the kAskedMark once it has acted on the outcome.
  static Rebuilding ask(int descriptor);
  // For a request that another holder made.
  Rebuilding(int descriptor, long stamp_before) : descriptor_(descriptor), stamp_before_(stamp_before) {}

  // Marks the socket for the agent, and waits for the calls that other holders have begun. Returns the number
  // for the request's message, or nothing if such a call outlasts the patience.
  [[nodiscard]] std::optional<uint32_t> announce(HandBackPatience& patience) const;

  // Withdraws the request. If an agent has begun, waits for it or its successor to finish. Giving up
  // then drops the connection, so this wait has a whole patience of its own.
  [[nodiscard]] Outcome await_outcome() const;

 private:
  int descriptor_;
  long stamp_before_;
};

}  // namespace nearwire::guest
