// What the process tells operators about each of its sockets, through the mailbox.
#pragma once

#include "guest/link/mailbox.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {

inline wire::SocketRecord& record_of(const Socket& socket) {
  return record_at(socket.index());
}

[[gnu::cold]] void add_to_shared_totals(Thread& thread, size_t ring_bytes);

// Most threads have a shard of the totals to themselves, and Thread::tcp_bytes_at points into it.
inline void add_ring_bytes(Thread& thread, size_t count) {
  if (thread.tcp_bytes_at == nullptr) return add_to_shared_totals(thread, count);
  auto& own = *pointer<wire::Totals>(word(thread.tcp_bytes_at) - long{offsetof(wire::Totals, tcp_bytes)});
  own.ring_bytes.store_release(own.ring_bytes.load() + count);
}

inline bool is_mapped(uint32_t record) {
  return record < socket_records.count.load();
}

// With the receiving turn.
inline void count_ring_bytes_read(Socket& socket, size_t count) {
  ++socket.in.ring_calls;
  const uint64_t bytes = socket.in.ring_bytes += count;
  if (const uint32_t index = socket.in.record; is_mapped(index)) [[likely]]
    socket_records.first[index].ring_received.store_release(bytes);
}

// With the sending turn.
inline void count_ring_bytes_written(Socket& socket, size_t count, Thread& thread) {
  const uint32_t writes = ++socket.out.ring_calls;
  const uint64_t bytes = socket.out.ring_bytes += count;
  if (const uint32_t index = socket.out.record; is_mapped(index)) [[likely]] {
    wire::SocketRecord& record = socket_records.first[index];
    record.ring_writes.store_release(writes);
    record.ring_sent.store_release(bytes);
  }
  add_ring_bytes(thread, count);
}

// Brings the record's descriptor and reason up to date. Needs process_lock.
void fill_record(const Socket& socket);

}  // namespace nearwire::guest
