// One rule keeps rings obedient to firewalls and routes: after a change of the network, a socket writes to
// its ring again only once TCP has taken a write of its own. A run begins only when TCP's bytes are all
// acknowledged (rerouting.hpp), so the network has then carried the connection both ways. If it does not,
// the socket stays on TCP, and meets whatever it would have met there.
//
// A socket with a slot hears of changes from its channel, and any other from the mailbox.
#pragma once

#include "guest/link/mailbox.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// These need the sending turn.

// For a write to the kernel that is about to begin. It becomes the socket's if the kernel takes a byte.
inline Passage present_passage(const Socket& socket) {
  return {mailbox->network_changed_at.load(),
          socket.slot.load() != nullptr ? socket.mapping->shared->network_changes.load() : Passage::kNone};
}

// With a slot.
inline bool may_pass(const Socket& socket) {
  return socket.passage.changes == socket.mapping->shared->network_changes.load();
}

// The same, and it shuts the short path too.
inline bool heed_network(Socket& socket) {
  if (may_pass(socket)) return true;
  return socket.out.tcp.is_confirmed = false;
}

// Whether its handshake or its last write to TCP came after the last change in the mailbox.
inline bool has_tried_network(const Socket& socket, uint64_t dialled_at) {
  const uint64_t changed_at = mailbox->network_changed_at.load();
  return socket.passage.changed_at == changed_at || dialled_at > changed_at;
}

// For a socket that has just taken a slot. `changes` is the channel's count from before `has_tried` was
// found.
inline void begin_passage(Socket& socket, uint32_t changes, bool has_tried) {
  socket.passage.changes =
      has_tried && socket.passage.changed_at != Passage::kNone ? changes : Passage::kNone;
}

// Just before it leaves its slot. The mailbox has no word of a block that only a probe has found.
inline void end_passage(Socket& socket) {
  if (socket.passage.changes != Passage::kNone && !may_pass(socket))
    socket.passage.changed_at = Passage::kNone;
}

}  // namespace nearwire::guest
