#include "guest/socket/slot_marks.hpp"

#include "guest/socket/recalled.hpp"
#include "guest/socket/tcp_state.hpp"
#include "guest/sys/marks.hpp"

namespace nearwire::guest {

wire::Owed owed_by(const Socket& socket) {
  wire::Owed owed(own_end(socket), peers_end(socket), socket.incoming(*socket.slot.load()),
                  socket.has(Fact::kWasReset));
  owed.has_bytes |= has_lost_recalled_bytes(socket);
  return owed;
}

void remove_spent_marks(const Socket& socket, wire::Look look) {
  const wire::Owed owed = owed_by(socket);
  if (tcp_info info{}; owed.has_bytes && owed.has_peers_run && socket.holders.may_be_shared() &&
                       get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info)) {
    if (const auto behind = wire::marks_behind(socket.incoming(*socket.slot.load()), info.tcpi_bytes_received,
                                               socket.flow.rerouting.taken_origin))
      remove_lasting_marks(socket.descriptor, *behind);
  }
  if (const auto spent = spent_marks(owed, look)) remove_lasting_marks(socket.descriptor, *spent);
}

bool is_next_byte_marked(int descriptor) {
  tcp_info info{};
  return find_mark(descriptor, wire::kRingBytesMark) &&
         (!get_option(descriptor, IPPROTO_TCP, TCP_INFO, info) ||
          find_mark(descriptor, wire::mark_of_next_byte(info.tcpi_bytes_received)));
}

void mark_owed_bytes(const Socket& socket) {
  const wire::MarkField marks = wire::mark_fields(wire::kReadingRingMark, wire::kRingBytesMark);
  if (owed_by(socket).has_bytes) set_lasting_mark(socket.descriptor, marks, 0, marks.length);
}

void mark_for_relatives(const Socket& socket) {
  if (socket.slot.load() != nullptr && (socket.is(State::kDraining) || has_lost_recalled_bytes(socket)) &&
      !find_mark(socket.descriptor, wire::kRingBytesMark))
    mark_owed_bytes(socket);
}

}  // namespace nearwire::guest
