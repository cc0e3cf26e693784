// One end of a slot: what its guest, the peer's guest and the agent must know of it, away from the data path.
#pragma once

#include <cstdint>

#include "protocol/channel/atomic.hpp"

namespace nearwire::channel {

// Whether the end's guest uses the slot. The agent gives a slot out again once both ends have left.
//
//   From       To         By         When
//   kGranted   kAttached  its guest  it takes the slot
//   any        kLeft      its guest  it declines the slot, or will never touch it again
enum class Hold : uint8_t { kGranted, kAttached, kLeft };

// The run on the ring that the end writes. In every state but kNone its socket resets on close, and sends
// nothing but recalled bytes (recall.hpp).
//
//   From                       To              By          When
//   kNone                      kRunning        its guest   TCP is empty, and the reader has armed the ring
//   kRunning, kPartlyRecalled  kWriterRecalls  its guest   it is about to use TCP, or has met a seal
//   kRunning, kPartlyRecalled  kAgentRecalls   the agent   it has sealed the ring and borrowed the socket
//   kAgentRecalls              either of them  either      that agent has died
//   either of them             kPartlyRecalled that party  the socket has no room for the rest
//   either of them             kNone           that party  the kernel has every byte, or has failed
//   kWriterRecalls             kPartlyRecalled the agent   the writer has died, and an heir has the socket
//   any but kAgentRecalls      kStranded       the agent   the writer has died, and no heir has been found
//   kPartlyRecalled            kStranded       its guest   it closes the socket, which still has no room
//
// A stranded ring is read in place, perhaps from a copy of the memory, so the agent never recalls it.
enum class Run : uint8_t { kNone, kRunning, kWriterRecalls, kAgentRecalls, kPartlyRecalled, kStranded };

// A Run, and above it a count of its changes. So nobody takes a living agent's recall for a dead one's.
struct RunWord {
  static constexpr uint32_t kStep = 8;

  uint32_t word;

  [[nodiscard]] Run run() const { return static_cast<Run>(word % kStep); }
  [[nodiscard]] uint32_t then(Run next) const {
    return (word / kStep + 1) * kStep + static_cast<uint32_t>(next);
  }
};

// A socket's kernel knows nothing of rings, so its FIN or reset may stand for the other. The end's guest says
// what it means to do in an Ending, and the agent what it has found in a Fate. Each is its field's only
// writer. The peer's guest goes by the first row that fits, and otherwise believes its kernel
// (journal/endings.md).
//
//   Came     Ending       Fate         And                                           Stands for
//   a FIN    kFinIsReset  any                                                        a reset
//   a FIN    any          kFinIsReset                                                a reset
//   a FIN    any          kHalfClosed                                                a FIN
//   a FIN    any          any          the end died on bytes in its ring             a reset
//   a reset  kResetIsFin  any          the end had read all                          a FIN
//   a reset  kPlain       kKilled      the end died in a run, and had read all       a FIN
//   a reset  kPlain       kUnjudged    the same, and the reset came with that death  a FIN
//
// Header::kCrashed rules out the last two.
enum class Ending : uint8_t {
  kPlain,
  kResets,      // the program has asked for a reset on close, or the guest has reset the connection
  kFinIsReset,  // its TLS layer forbids a disconnect, or an outside holder has sent the FIN
  kResetIsFin,  // the program has closed the socket, whose kernel had no room for the rest of the ring
};

// It is stored before the agent draws any reset, or sends that FIN.
enum class Fate : uint8_t {
  kUnjudged,
  kKilled,      // its reset came with the death, or it had no heir and its VM has outlived it
  kInDoubt,     // a reset may be an heir's, or come from the next run of a crashed VM
  kFinIsReset,  // as for an Ending, in the agent's recall
  kHalfClosed,  // an heir still had the socket after its FIN
};

// A flag is set if it is not 0.
struct End {
  Atomic<Hold> hold;
  Atomic<Fate> fate;
  // Agent: it has the socket for a moment. It sets this and then looks for Hold::kLeft, and a guest that
  // leaves does the two the other way round. So as a rule no loan outlasts the program's own close.
  Atomic<uint8_t> is_borrowed;
  // Guest: it sleeps for a moment on its outgoing ring's `consumed`. The reader that clears this wakes it.
  Atomic<uint8_t> awaits_room;
  Atomic<uint8_t> has_dialled;  // guest: this end began the connection
  Atomic<Ending> ending;
  Atomic<uint8_t> has_ended;    // guest: it is about to close or shut down, and has set `ended_at`
  Atomic<uint8_t> taken_error;  // agent: an errno that its recall has taken from the socket
  Atomic<int32_t> descriptor;   // of the socket in its process. Set by the agent, kept current by the guest
  Atomic<uint32_t> given;       // guest: the kernel's count of the bytes given to TCP, as the run began
  uint64_t cookie;              // SO_COOKIE of the socket. Set by the agent
  uint16_t ports[2];            // agent: the socket's own port and its peer's
  Atomic<uint32_t> ended_at;    // guest: it only orders the peer's events
  uint64_t proof;               // agent: lets its successor check that an agent wrote the rest
  // Guest, before a forked relative can hold the socket: its inode, by which the agent finds an heir. While
  // it is 0, the socket closes when the guest's process dies.
  Atomic<uint32_t> shared_inode;
  Atomic<uint32_t> run_word;

  [[nodiscard]] Run run() const { return RunWord{run_word.load()}.run(); }
  [[nodiscard]] bool has_left() const { return hold.load() == Hold::kLeft; }
  [[nodiscard]] bool may_have_heir() const { return shared_inode.load() != 0; }
  [[nodiscard]] bool has_chosen_reset() const { return ending.load() != Ending::kPlain; }
  [[nodiscard]] bool is_fin_a_reset() const {
    return ending.load() == Ending::kFinIsReset || fate.load() == Fate::kFinIsReset;
  }
  // Of a dead end: whether its reset may be anything but the work of its death.
  [[nodiscard]] bool is_reset_in_doubt() const {
    const Fate found = fate.load();
    return found != Fate::kKilled && (found != Fate::kUnjudged || may_have_heir());
  }
  // For the party whose turn it is by the table above.
  void set_run(Run next) { run_word.store(RunWord{run_word.load()}.then(next)); }
};

}  // namespace nearwire::channel
