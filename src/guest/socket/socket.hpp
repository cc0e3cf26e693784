// A TCP socket of the program. The kernel's connection is always there; a slot in a channel comes and goes.
#pragma once

#include "guest/link/mapping.hpp"
#include "guest/socket/pending_error.hpp"
#include "guest/socket/residue.hpp"
#include "guest/sys/descriptors.hpp"
#include "guest/sys/slab.hpp"
#include "protocol/channel/writer.hpp"

namespace nearwire::guest {

// Threads that wait apart get channels apart, so that a bell wakes one. Each lane costs a channel for each
// peer.
inline constexpr uint32_t kLanes = 16;

// One direction's share of the kernel's connection.
struct TcpCount {
  uint64_t bytes;  // taken or sent. Meaningful only if `known`
  uint32_t calls;  // kernel calls under way. The ring stays closed until there is none
  bool known;      // read from the kernel since the socket took its slot, and kept since
};

// What a writer has seen of its reader while there was no room. See pacing.hpp.
struct Pacing {
  uint64_t progress;    // Writer::reader_progress, as last seen
  uint64_t credited;    // its value at `progress_at`
  int64_t progress_at;  // when the reader last read a whole record's worth, or was given the chance to
  uint64_t next_probe;  // the TCP count at which to see again whether the reader can catch up
  uint64_t bulk;        // ring bytes since the last write that fitted in one record
  uint8_t failed_probes;
  bool cut_short;  // the last write ran out of room, so a small one may be only its rest
  bool reader_is_active;
  bool wide;  // the reader missed a probe, so the whole ring is used until it is empty again
};

struct alignas(64) Socket : File {
  // The slot. Set and cleared under process_lock and both locks below.
  Atomic<channel::Slot*> slot;
  Mapping* mapping;
  uint16_t slot_index;
  uint8_t side;
  bool nonblocking;  // this, the timeouts and the held options are kept only while it has a slot
  uint32_t noticed;  // the incoming ring's byte count when epoll sets last heard of it. Under watches_lock

  // The kernel has reported something on the socket, and no kernel read has found it empty since.
  Atomic<bool> kernel_has_news;
  Atomic<bool> throttled;  // a write was cut short for lack of ring room, and the socket is not writable yet
  PendingError error;
  Atomic<Residue*> residue;  // dropped under both locks

  struct Receiving {
    Lock lock;
    uint32_t empty_reads;  // in a row, answered without asking the kernel
    channel::Reader ring;
    TcpCount tcp;
  } in;

  struct Sending {
    Lock lock;
    channel::Writer ring;
    TcpCount tcp;
    uint64_t tcp_under_way;  // bytes that those calls may yet send
    // Those calls that may sleep in the kernel. No hand-back can be made then, so the other ring stays
    // unarmed.
    Atomic<uint32_t> sleeping_calls;
    Pacing pacing;
    uint32_t limit;
  } out;

  int64_t kernel_read_at;  // when a non-blocking read last asked the kernel
  int64_t receive_timeout;
  int64_t send_timeout;
  HeldOptions programs_options;
  // See lost_bytes.hpp.
  Atomic<bool> unguarded;  // it sees its old slot through `mapping`. Changes under process_lock
  Atomic<bool> has_unannounced_fin;
  Atomic<bool> loss_was_shown;  // by poll or epoll, before the kernel's socket was reset
  // Threads asleep in poll that watch the kernel's socket alone, so the ring must not be armed. They hold no
  // reference, so this outlives the socket.
  Atomic<uint32_t> blind_pollers;

  // Its way to a slot (offers.hpp), under process_lock.
  struct Offering {
    uint32_t traffic;
    uint32_t lane;
    uint32_t epoch;  // in which it was last offered, or 0
    uint32_t refusals;
    uint64_t token;
    uint64_t cookie;
    int64_t not_before;  // while it may be changing hands
    int64_t retry_at;    // after a refusal
    uint64_t tcp_bytes;
    uint32_t children;  // the process's count of them when it was last known to be the only holder
    uint8_t turns;      // runs of calls in one direction, up to what matters
    bool sent_last;
    bool inherited;
    bool awaited;          // NEARWIRE_EAGER has waited for its slot
    wire::Reason barrier;  // if not kNone, why it stays on TCP for good
    struct {
      uint64_t bytes;  // spliced from it in large pieces, less an allowance for each time that it has sent
      uint64_t sent;   // a count that changes when it sends, as last seen
      int64_t until;   // it keeps off rings
    } splicing;
  } offering;

  Atomic<bool> keeps_own_name;  // see own_name.hpp
  bool polled_for_room;
  bool listening;
  bool shut_for_reading;
  bool reports_queue;  // TCP_INQ
  bool has_failed;     // the program has been given a fatal error

  [[nodiscard]] channel::Ring& incoming(channel::Slot& from) const { return from.ring[side]; }
  [[nodiscard]] channel::Ring& outgoing(channel::Slot& from) const { return from.ring[1 - side]; }
};

[[gnu::visibility("hidden")]] extern Slab<Socket, wire::Mailbox::kSockets> sockets;

inline Socket* socket_at(long descriptor) {
  File* file = file_at(descriptor);
  return file != nullptr && file->kind == File::Kind::kSocket ? static_cast<Socket*>(file) : nullptr;
}

// The descriptor for a call that the program made on `given`, which another thread may have closed since.
inline int descriptor_for(const Socket& socket, int given) {
  return file_at(given) == &socket ? given : socket.descriptor;
}

class BothLocked {
 public:
  explicit BothLocked(Socket& socket) : in_(socket.in.lock), out_(socket.out.lock) {}

 private:
  Locked in_;
  Locked out_;
};

// Tells the other end that its rings or its kernel socket have news. With either lock held, and a slot.
inline void notify_peer(Socket& socket) {
  const Mapping& mapping = *socket.mapping;
  const bool had_sleepers = wake_sleepers(socket.outgoing(*socket.slot.load()));
  const bool wants_bell = channel::announce(mapping.their_doorbell(), socket.slot_index);
  if (wants_bell) ring_bell(mapping.their_bell);
  WaitHistory& waits = front::this_thread().waits;
  waits.peer_was_awake = !had_sleepers && !wants_bell;
}

// What the program is told of a kernel error. An agent's abort, for a crashed peer, shows as ECONNABORTED.
inline long as_reported(Socket& socket, long result) {
  if (result == -ECONNABORTED) result = -ECONNRESET;
  if (result == -ECONNRESET || result == -ETIMEDOUT) socket.has_failed = true;
  return result;
}

}  // namespace nearwire::guest
