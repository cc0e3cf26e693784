#include "guest/socket/records.hpp"

#include "guest/socket/offers.hpp"

namespace nearwire::guest {

void fill_record(const Socket& socket) {
  const bool shown = !socket.is(State::kClosed) && !socket.is(State::kListening) && socket.descriptor >= 0;
  wire::SocketRecord& record = open_record(socket.index());
  record.descriptor.store_release(shown ? socket.descriptor : 0);
  record.reason.store_release(static_cast<uint32_t>(reason_for_tcp(socket)));
}

}  // namespace nearwire::guest
