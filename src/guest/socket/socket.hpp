// A TCP socket of the program. The kernel's connection is always there, and a slot in a channel comes and
// goes. state.cpp describes its life.
//
// Its first three cache lines hold all that a short call touches: one for what is common, one for receiving
// and one for sending. Each group of fields says what guards it.
#pragma once

#include <netinet/in.h>

#include <bit>

#include "guest/link/sleep.hpp"
#include "guest/socket/flow.hpp"
#include "guest/socket/holders.hpp"
#include "guest/socket/news.hpp"
#include "guest/socket/pending_error.hpp"
#include "guest/socket/state.hpp"
#include "guest/socket/turn.hpp"
#include "guest/sys/descriptors.hpp"
#include "protocol/channel/writer.hpp"
#include "protocol/wire/mailbox.hpp"

namespace nearwire::guest {

// One direction's share of the kernel's connection.
struct TcpCount {
  void learn(uint64_t count) {
    bytes = static_cast<uint32_t>(count);
    known = true;
    is_confirmed = false;
  }
  void forget() { known = is_confirmed = false; }
  void add(size_t count) {
    bytes += count;
    is_confirmed = false;
  }

  uint32_t bytes;     // taken or sent, modulo 2^32. The peer is told of it only if it is `known`
  uint16_t calls;     // slow calls that are in the kernel. The ring stays shut until there is none
  bool known;         // read from the kernel since the socket took its slot, and kept up since
  bool is_confirmed;  // since it last moved (rerouting.hpp). The ring stays shut until then
};

// Under the receiving turn.
struct alignas(64) Receiving {
  TurnLock turn;
  uint32_t record;  // the index of its wire::SocketRecord
  channel::Reader ring;
  TcpCount tcp;
  uint64_t ring_bytes;  // read from rings, ever
  uint32_t ring_calls;  // the reads that got them
  bool was_empty;       // the last read found nothing, so the next asks whether the kernel has news
  bool nonblocking;     // O_NONBLOCK, for both directions. See KernelOptions
  // The count is known, and the kernel has no byte that the ring's present run could overtake
  // (rerouting.hpp).
  Atomic<bool> is_run_proved;
};

// Under the sending turn.
struct alignas(64) Sending {
  TurnLock turn;
  uint32_t record;
  channel::Writer ring;
  TcpCount tcp;
  uint64_t ring_bytes;      // written to rings, ever
  uint32_t ring_calls;      // the records that held them
  uint32_t limit;           // the most that may be unread in the ring
  uint32_t peers_doorbell;  // its offset in the channel, or 0 until a short write has found it
  uint16_t slot_index;
  // The kernel has called the socket writable since it was last written to. Any thread may set it.
  Atomic<bool> kernel_has_room;
  bool has_run;  // it has begun one, and not yet seen it end (run.hpp)
};

// See offers.hpp. Calls on TCP update the counts with no lock, since a lost count does no harm.
struct Offering {
  uint32_t traffic;       // in points
  uint32_t direct_calls;  // how many the last slow call allowed
  uint32_t lane;
  uint32_t peer_hash;  // of the peer's address, once it has been offered
  uint64_t token;      // 0 while the offer is held back
  uint64_t cookie;     // SO_COOKIE, once it has been offered
  int64_t not_before;  // while it may be changing hands, or moves bulk that TCP moves better
  int64_t retry_at;    // after a refusal
  uint64_t tcp_bytes;  // moved by slow calls since it last took a slot
  uint8_t refusals;
  uint8_t refusal;      // the wire::Reason for the last of those
  bool has_tried;       // the slow call that is under way has sought a slot for it
  bool was_awaited;     // NEARWIRE_EAGER has done all that it will for it
  bool found_no_bells;  // so a poll has taken it off its rings. See wait/poll.cpp
  bool is_old;          // it has made a direct call or had a slot, or may have been on another host
  bool has_asked;       // ahead of a call, since bytes last moved
  bool needs_agent;     // by its last ticket
  uint8_t slow_calls;   // since it had a new reason to seek a slot
  bool has_read_tcp;
  uint8_t waited;      // its calls over TCP in a slot that its dialler has yet to join
  uint8_t next_level;  // once it has troubled the agent: the process's level if that proves a waste
  bool was_accepted;
  bool is_out_of_lane;        // the set that watches it will not listen to its slot's desk (wait/lanes.hpp)
  uint8_t reads_out_of_lane;  // over TCP, for that reason
  bool has_sought_lane;       // it has left a slot for that reason, since it last moved to another set
  int64_t opened_at;
  uint64_t peer;  // the name in its last ticket
  // Since when it could have had a slot at another lane's desk, or 0.
  int64_t lane_wanted_at;
};

// What the guest must know of the kernel's socket. It is kept current only in State::kRing, when no other
// process changes it, and is read again wherever else it is needed. Changes under both turns.
struct KernelOptions {
  int64_t receive_timeout;
  int64_t send_timeout;
  linger on_close;     // the program's own, which a run hides
  bool reports_queue;  // TCP_INQ
  // The timeout was set below zero. The kernel then never waits, but shows the option as 0, which means
  // never.
  bool receive_timeout_is_past;
  bool send_timeout_is_past;
};

// Facts about a socket that hold until it leaves its slot or is connected anew. Any thread may add one.
enum class Fact : uint16_t {
  kPeerHasClosed = 1,    // the kernel has a reset that stands for a killed peer's FIN (peers_death.hpp)
  kKernelHasEnded = 2,   // the kernel has reported an error, or a FIN that the peer's guest did not announce
  kRingIsNonsense = 4,   // the peer has broken the protocol
  kLeftBusySlot = 8,     // so the agent may borrow it yet, if the peer overwrites the end's words
  kShutForWriting = 16,  // by this process
  kHasFailed = 32,       // the program has been given a fatal error
  kKeepsOwnName = 64,    // the guest has disconnected it, and answers getsockname from `own_name`
  kCloseIsPutOff = 128,  // a short call had a turn at the last close, and counts as a user until it is over
  kOwesHandOver = 256,   // a thread that held process_lock has left that for later (process/pinning.hpp)
  kWasReset = 512,       // by the guest
  kCannotRedial = 1024,  // with kWasReset: after a real reset, connect would give EISCONN
  kHadEarlyCall = 2048,  // its outgoing ring opened beside a direct call, which may be a read
  kHasProgramsLocks = 4096,  // or may have, which the close of any of its descriptors would drop
  kMayBeOnLoan = 8192,       // the guest has given up waiting for the agent, which may still hold it
  kHasAwaitedPeer = 16384,   // in vain, for its recall. A call that a signal restarts does not wait again
  kKnowsOfCut = 32768,       // a read has failed, so the program knows that its stream is not whole
};

// What was known of the network as the socket's last write to TCP began (passage.hpp). Under the sending
// turn.
struct Passage {
  static constexpr uint64_t kNone = UINT64_MAX;

  uint64_t changed_at;  // Mailbox::network_changed_at
  uint64_t changes;     // Channel::network_changes
};

// See process/identity.hpp. Changes under process_lock.
struct SocketIdentity {
  uint64_t cookie = 0;          // SO_COOKIE, as last read
  uint32_t next = 0;            // in the index
  uint32_t changed_at = 0;      // when it got its present descriptor
  bool has_other_file = false;  // behind its descriptor, when the cookies were last read
};

struct alignas(64) Socket : File {
  // Set and cleared under process_lock and both turns. `mapping` keeps its value after the slot has gone.
  Atomic<channel::Slot*> slot;
  Mapping* mapping;
  KernelNews kernel_news;

  Receiving in;
  Sending out;

  uint16_t slot_index;
  uint8_t side;
  Atomic<State> state;
  Atomic<uint16_t> facts;
  Atomic<uint8_t> news;  // bits of SocketNews
  wire::Reason barrier;  // if not kNone, why it stays on TCP for good. Under process_lock
  Socket* next_with_news;
  // Sleepers that watch the kernel's socket alone, so that the ring must not be armed. They hold no
  // reference, so this count outlives the socket.
  Atomic<uint32_t> kernel_waiters;
  uint32_t slots_taken_before;  // the process's count of slots, just after it took this one. See joining.cpp
  uint64_t tcp_under_way;       // bytes that slow calls may yet send. Under the sending turn
  int64_t read_at;              // rough_now at the last read that left ring bytes behind
  int64_t written_at;      // the same for a write behind unread bytes, which the ring's stamp does not show
  uint64_t peer_ended_at;  // `time_of_peers_end`, as of when it left its last slot
  uint64_t parked_cookie;  // its SO_COOKIE while it has parked descriptors, or 0. Under process_lock
  // A listener's private descriptor, while `acceptors` is not 0 (process/listening.cpp). Under process_lock.
  int acceptors_copy;
  uint32_t acceptors;
  Atomic<int> error;              // this process's copy of a held error (pending_error.hpp)
  Atomic<uint32_t> taking_steps;  // see MayTakeError
  KernelOptions options;
  Flow flow;
  Offering offering;
  Passage passage;
  Holders holders;
  SocketIdentity identity;
  sockaddr_in6 own_name;
  bool is_wound_down;      // in its slot, by `wind_down` (leaving.cpp). Under both turns
  bool is_surely_guarded;  // see guard.hpp. Under process_lock
  Atomic<uint64_t> guard;  // not 0 while the kernel's hook guards it. The hook reads it here

  [[nodiscard]] uint32_t index() const { return in.record; }
  [[nodiscard]] bool is(State which) const { return state.load() == which; }
  [[nodiscard]] bool has(Fact fact) const { return (facts.load() & static_cast<uint16_t>(fact)) != 0; }
  void note(Fact fact) { facts.fetch_or(static_cast<uint16_t>(fact)); }
  void forget(Fact fact) { facts.fetch_and(~static_cast<uint16_t>(fact)); }

  [[nodiscard]] channel::Ring& incoming(channel::Slot& from) const { return from.ring[side]; }
  [[nodiscard]] channel::Ring& outgoing(channel::Slot& from) const { return from.ring[1 - side]; }
};

static_assert(sizeof(Receiving) == 64 && sizeof(Sending) == 64);

// Every Socket of the process. They lie in segments that double in size. Their memory is never unmapped and
// never holds another type, so a thread may look at one that has just been freed.
class Sockets {
 public:
  struct Iterator {
    Socket& operator*() const { return *all->at(index); }
    void operator++() { ++index; }
    bool operator==(const Iterator&) const = default;

    const Sockets* all;
    uint32_t index;
  };

  // How many have ever been in use at once. The iterators visit the free ones too.
  [[nodiscard]] uint32_t count() const { return count_.load(); }
  [[nodiscard]] Iterator begin() const { return {this, 0}; }
  [[nodiscard]] Iterator end() const { return {this, count()}; }
  [[nodiscard]] Socket* at(uint32_t index) const {
    const uint32_t segment = segment_of(index);
    return index < count() ? &segments_[segment][index - first_in(segment)] : nullptr;
  }

  // These need process_lock. Null if there is no room.
  Socket* take();
  void give_back(Socket& socket);

 private:
  static constexpr uint32_t kFirstSegment = 8;

  static constexpr uint32_t segment_of(uint32_t index) {
    return std::bit_width(index / kFirstSegment + 1) - 1;
  }
  static constexpr uint32_t first_in(uint32_t segment) { return (kFirstSegment << segment) - kFirstSegment; }

  Socket* segments_[std::bit_width(wire::Mailbox::kSockets / kFirstSegment)] = {};
  Atomic<uint32_t> count_;
  // 1 more than its index, or 0. A free socket has the next one's in `descriptor_count`.
  uint32_t first_free_ = 0;
};

[[gnu::visibility("hidden")]] extern Sockets sockets;

inline Socket* socket_at(long descriptor) {
  File* file = file_at(descriptor);
  return file != nullptr && file->kind == File::Kind::kSocket ? static_cast<Socket*>(file) : nullptr;
}

// Whether the kernel's socket has all the connection's bytes. Another thread may change that at any moment.
inline bool is_kernels_alone(const Socket& socket) {
  return socket.slot.load() == nullptr;
}

// Of the slot that the socket has, or has just left.
inline channel::End& own_end(const Socket& socket) {
  return socket.mapping->shared->end(socket.slot_index, socket.side);
}
inline channel::End& peers_end(const Socket& socket) {
  return socket.mapping->shared->end(socket.slot_index, 1 - socket.side);
}
// Whether a FIN from the peer is its program's own doing, and so no sign of a death.
inline bool has_peer_announced_end(const Socket& socket) {
  return peers_end(socket).has_ended.load() != 0 || peers_end(socket).has_left();
}

// The descriptor for a call that the program made on `given`, which another thread may have closed since. It
// stays good only within a turn or process_lock.
inline int descriptor_for(const Socket& socket, int given) {
  return file_at(given) == &socket ? given : socket.descriptor;
}

[[gnu::cold]] void serve_others(Socket& socket, TurnLock& turn);

inline void end_turn(Socket& socket, TurnLock& turn) {
  if (turn.end()) serve_others(socket, turn);
}

// Waits for a turn, so the thread must hold nothing but the same socket's receiving turn.
class InTurn {
 public:
  InTurn(Socket& socket, TurnLock& turn) : socket_(socket), turn_(turn) { turn_.take(); }
  ~InTurn() { end_turn(socket_, turn_); }
  InTurn(const InTurn&) = delete;
  InTurn& operator=(const InTurn&) = delete;

 private:
  Socket& socket_;
  TurnLock& turn_;
};

class InBothTurns {
 public:
  explicit InBothTurns(Socket& socket) : in_(socket, socket.in.turn), out_(socket, socket.out.turn) {}

 private:
  InTurn in_;
  InTurn out_;
};

// Both turns or neither, for a thread that holds process_lock.
class TurnsIfFree {
 public:
  // If a turn is taken, its holder will post the socket as unsettled.
  explicit TurnsIfFree(Socket& socket);
  // Waits that long for each, and leaves no chore.
  TurnsIfFree(Socket& socket, int64_t patience);
  ~TurnsIfFree();
  TurnsIfFree(const TurnsIfFree&) = delete;
  TurnsIfFree& operator=(const TurnsIfFree&) = delete;

  explicit operator bool() const { return has_out_; }

 private:
  Socket& socket_;
  bool has_in_;
  bool has_out_;
};

// See TurnLock::await_fresh_descriptors.
inline bool await_fresh_descriptors(Socket& socket, int64_t patience) {
  return socket.in.turn.await_fresh_descriptors(patience) &&
         socket.out.turn.await_fresh_descriptors(patience);
}

// Tells the other end that its ring or its kernel socket has news. With a slot, and a turn or process_lock.
inline void notify_peer(Socket& socket) {
  notify(*socket.mapping, socket.mapping->peers_desk_in(socket.slot_index), socket.slot_index,
         socket.outgoing(*socket.slot.load()));
}

// What the program is told of a kernel call's result. Needs no lock.
long as_reported(Socket& socket, long result);
// The same for a call that failed on the direct path.
long after_direct_error(const Call& call, long result);

// The rest need process_lock.

// Whether the child of a vfork is at work on it (process/vfork.hpp).
bool is_lent(const Socket& socket);

// A socket in State::kClosed with no descriptor yet, or null if there is no room. Once the caller has put it
// in the table, it goes on with Event::kOpen.
Socket* new_socket(uint64_t cookie, Holders::Start start);

// Makes the transition, if there is one, and brings the descriptor's word and the socket's record up to date.
void advance(Socket& socket, Event event);
// The same with no transition.
void refresh_path(Socket& socket);

// The socket's own calls are to use another of its descriptors, or none with -1. A turn's holder may still
// use the old one.
void change_descriptor(Socket& socket, int descriptor);

// The socket no longer has its slot.
void forget_slot(Socket& socket);

// In the child of a fork. Forgets what other threads were doing. The slot, if there is one, stays the
// parent's alone.
void inherit(Socket& socket);

}  // namespace nearwire::guest
