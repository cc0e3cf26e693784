#include "guest/socket/slot_marks.hpp"

#include "guest/sys/marks.hpp"

namespace nearwire::guest {

wire::Owed owed_by(const Socket& socket) {
  return {own_end(socket), peers_end(socket), socket.incoming(*socket.slot.load()),
          socket.has(Fact::kWasReset)};
}

void remove_spent_marks(const Socket& socket, wire::Look look) {
  if (const auto spent = spent_marks(owed_by(socket), look)) remove_lasting_marks(socket.descriptor, *spent);
}

}  // namespace nearwire::guest
