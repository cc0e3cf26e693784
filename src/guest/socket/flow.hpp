// What a socket remembers of the amounts that it moves. See room.hpp, progress.hpp and upkeep.hpp.
#pragma once

#include <cstdint>

#include "guest/socket/backups.hpp"
#include "guest/sys/lock.hpp"
#include "protocol/channel/last_bytes.hpp"

namespace nearwire::guest {

// The most bytes that have been read from a ring between two upkeeps.
struct Peak {
  void note(uint64_t total) {
    if (total > counted + most) most = total - counted;
  }

  uint64_t counted;  // all that had been read at the last upkeep
  uint64_t most;
};

// The latest writes that have lacked room in the ring. Positions count the whole stream, modulo 2^32.
struct Burst {
  uint32_t from;       // what the peer had read when it began
  uint32_t size;       // up to the end of its last write
  uint32_t most_read;  // of this one or any before
};

// See rerouting.hpp.
struct Rerouting {
  // The kernel's counter when the reader last found nothing on TCP, and so before the ring's bytes. It is
  // kept whole, since another holder may read gigabytes meanwhile.
  Atomic<uint64_t> received_before_run;
  uint32_t taken_origin;  // the kernel's counter less the socket's count, as of learning that
  uint32_t sent_origin;
  channel::LastBytes last_taken;  // since then
  channel::LastBytes last_sent;
  uint16_t looked_in;  // the second of the upkeep's last look for a map
  uint8_t upkeeps;
  Atomic<bool> was_seen;
  bool has_sent_nothing;  // by the ticket with which it took its slot, until its first write
  uint8_t early_writes;   // in a row, that lacked only an acknowledgement to use the ring
};

// See recalled.hpp.
enum class Recalled : uint8_t { kAwaited, kKept, kThawed };

struct Flow {
  // The tick at which an epoll set that would hear of the socket's errors last asked the kernel, or null.
  Atomic<const uint64_t*> set_asked_at;

  Atomic<uint64_t> echo;  // see echo.hpp
  Atomic<uint64_t> room_shown;

  Rerouting rerouting;
  TcpLead reading_lead;
  TcpLead writing_lead;

  // Under the receiving turn.
  Atomic<uint32_t> shown_to;  // the position in the ring up to which the program was last shown unread bytes
  Atomic<uint32_t> recall_end;  // for Recalled::kKept: the count of TCP bytes behind the ring's last
  Atomic<Recalled> recalled;
  Peak received;
  uint64_t receive_room;  // what the kernel's buffer has been grown to take
  int64_t shown_at;       // when the writer was last shown progress

  // Under the sending turn.
  Atomic<bool> awaits_dead_readers_end;  // whose FIN may stand for a reset, so the slot is kept (run.cpp)
  Peak sent;
  Burst burst;
  uint32_t send_buffer;   // its size at the last look, or UINT32_MAX if it is not to be widened
  uint32_t most_in_ring;  // the limit that its ring would have with any send buffer
  uint32_t burst_end;     // where a ring's worth of bytes on TCP ends, from when the pool was found empty
  uint16_t burst_blocks;  // the pool's size then, or 0 if it has had room since
  Atomic<uint32_t> wanted_buffer;  // the size that the agent has yet to be seen to set, or 0
  int64_t widen_at;                // when the agent may next be asked to
  Atomic<int64_t> refused_at;      // when the kernel cut its last write short, or 0 if it did not
  uint64_t recalled_bytes;         // of all that it has written to rings
  int64_t credit;                  // how long it may wait for its reader. See pace.hpp
  uint64_t credited_bytes;         // all that had been written to rings when that was last raised

  // See unread_close.hpp. They change under process_lock.
  bool resets_for_unread;
  Atomic<bool> owes_shutdown;  // for reading

  // Under both.
  int64_t keepalive_at;  // when the kernel's keepalive timer is next to be put back
};

}  // namespace nearwire::guest
