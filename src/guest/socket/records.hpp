// What the process tells operators about each of its sockets, through the mailbox.
#pragma once

#include "guest/link/mailbox.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {

inline wire::SocketRecord& record_of(const Socket& socket) {
  return record_at(sockets.index_of(socket));
}

// Brings the record's descriptor and reason up to date. Needs process_lock.
void fill_record(const Socket& socket);

}  // namespace nearwire::guest
