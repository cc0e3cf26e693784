// A tap: a process's record of its reads and writes on TCP sockets, for `nearwire capture` and `trial`.
//
// The reader, which is root, posts a notice in the process's mailbox. The guest then makes a memfd with a Tap
// in it, and the reader finds that among the process's mappings. Neither the agent nor a channel has a part
// in it. A page is charged to whoever touches it first, so the reader makes the pages, and until then allows
// only a sliver of the room in the guest's cgroup. The guest never waits: what does not fit is dropped and
// counted. The reader trusts nothing in a tap.
#pragma once

#include <netinet/in.h>

#include <cstddef>
#include <cstdint>

#include "protocol/channel/atomic.hpp"

namespace nearwire::wire {

inline constexpr char kTapName[] = "nearwire-tap";

// In Mailbox::notices, beside those that are named there.
inline constexpr uint32_t kTapNotice = 1 << 7;

// One read or write, or a part of it. `kept` bytes follow.
struct TapRecord {
  static constexpr uint32_t kMostBytes = 32 << 10;

  uint64_t counter;  // the time-stamp counter as a write began, or as a read ended
  uint64_t cookie;   // SO_COOKIE
  uint32_t offset;   // the bytes that the socket has moved in this direction since the tap began
  uint32_t length;
  uint32_t kept;  // `length` or 0
  uint8_t is_write;
  uint8_t has_dialled;
  sockaddr_in6 local;  // or a sockaddr_in
  sockaddr_in6 remote;

  [[nodiscard]] uint32_t span() const { return (sizeof(TapRecord) + kept + 7) & ~7U; }
};

struct Tap {
  static constexpr uint32_t kCapacity = 4 << 20;
  // In ticks of the time-stamp counter, so about ten seconds.
  static constexpr uint64_t kLease = uint64_t{1} << 35;

  // The counter at which the tap ends, unless the reader renews it. The guest clears it as it lets go.
  channel::Atomic<uint64_t> until;
  channel::Atomic<uint32_t> port;         // reader: if not 0, only the connections with it at either end
  channel::Atomic<uint32_t> skips_bytes;  // reader
  channel::Atomic<uint32_t> filled;       // reader: the guest may use so many bytes of `records`
  alignas(64) channel::Atomic<uint64_t> read;
  alignas(64) channel::Atomic<uint64_t> written;
  channel::Atomic<uint64_t> dropped_bytes;
  // A record starts at its position modulo kCapacity, and runs on past the end if it must.
  alignas(64) unsigned char records[kCapacity + sizeof(TapRecord) + TapRecord::kMostBytes];

  // A restored process may have a counter that is far behind.
  static bool holds(uint64_t until, uint64_t counter) { return until - counter < 2 * kLease; }
};

}  // namespace nearwire::wire
