#include "guest/socket/records.hpp"

#include "guest/socket/offers.hpp"

namespace nearwire::guest {

void add_to_shared_totals(Thread& thread, size_t ring_bytes) {
  totals().ring_bytes.fetch_add(ring_bytes);
  if (thread_number() < kOwnShards) thread.tcp_bytes_at = &totals().tcp_bytes;
}

void fill_record(const Socket& socket) {
  const bool shown = !socket.is(State::kClosed) && !socket.is(State::kListening);
  wire::SocketRecord& record = open_record(socket.index());
  record.set_descriptor(shown ? socket.descriptor : wire::SocketRecord::kUnused);
  record.cookie.store_release(socket.offering.cookie);
  record.reason.store_release(static_cast<uint32_t>(reason_for_tcp(socket)));
}

}  // namespace nearwire::guest
