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
  record.cookie.store_release(socket.offering.cookie != 0 ? socket.offering.cookie : socket.identity.cookie);
  static_assert(kMaxDescriptors < 1 << 24);
  if (socket.is(State::kOffered) && socket.offering.refusals > 0)
    return record.set_offered_again(socket.descriptor, static_cast<wire::Reason>(socket.offering.refusal));
  record.set(shown ? socket.descriptor : wire::SocketRecord::kUnused, reason_for_tcp(socket));
}

}  // namespace nearwire::guest
