// A writer whose ring is full waits a moment for its reader before it spills. One spill shuts the ring until
// the reader has caught up on TCP, which behind a faster writer may be never.
//
// The wait is inside the call, which only takes longer, as it would on TCP. So no program sees a new result,
// and no wait hears of it. It is paid for by the time that the ring's earlier bytes have saved.
//
// It yields as a rule. But a thread that streams sleeps until its reader wakes it, since the kernel gives two
// threads that yield equal shares of a core, whatever each has to do.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// With the sending turn, and a slot. True if the reader has made room. Without `may_spin` it waits only while
// other threads use its core.
bool await_reader(Socket& socket, bool may_spin, bool may_block);

// A read or a record of at least this size is bulk.
inline constexpr uint32_t kBulkBytes = 8 << 10;

// After bulk on a ring, within that direction's turn. The thread may take or leave a seat.
void note_bulk_read(Socket& socket, size_t count, Thread& thread);
void note_bulk(Socket& socket, size_t count, Thread& thread);

}  // namespace nearwire::guest
