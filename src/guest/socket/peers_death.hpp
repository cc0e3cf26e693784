// A killed peer's kernel knows nothing of rings, so it may end the connection in the wrong way.
//
//   The peer          TCP would give  Its kernel sends             The guest then
//   had read all      an end of file  a reset, if it was in a run  takes the error, and shows a FIN (here)
//   had bytes unread  a reset         a FIN, if it was in none     recalls them, and holds the error
//   (run.cpp)
//
// The first needs proof of the death, since a reset from anywhere else must stay one. Without proof, or for a
// holder outside Nearwire, the mistake is a reset and never an end of file. None of this needs a lock.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// A killed writer's child waits so long for the agent, before it resets a connection whose run is open.
inline constexpr int64_t kHeirsLeastWait = 2 * kSecond;

// The tick at which the peer's FIN or reset came, or a slightly later one. 0 unless a ticket shows that.
uint64_t time_of_kernels_end(const Socket& socket);

// With the slot. Whether the outgoing ring's unread bytes were all written after the peer's FIN or reset had
// come, so that the peer did not die on them.
bool has_written_behind_end(const Socket& socket);

// For a socket that the kernel has closed. Whether that stands for the peer's FIN. If so, it is noted as
// Fact::kPeerHasClosed, and stays so until the program writes or shuts down.
bool has_peer_closed(Socket& socket);

// For such a socket, once its ring has been read. The kernel then gives every holder an end of file.
void take_reset_for_fin(Socket& socket);

// The first write behind a FIN succeeds, and draws a reset.
void note_write_to_closed_peer(Socket& socket);

// Only the holder with the slot can prove the death. It tells the others, or this one learns from it.
void share_peers_close(Socket& socket);

// Gives `events`, which the kernel has just reported, as TCP would have. If they show an error, or a FIN that
// the peer's guest did not announce, the next call ends the rings first.
uint32_t events_after_death(Socket& socket, uint32_t events);

// With a slot. Whether the peer's process is proved dead, and had never shared its socket.
bool has_peer_died_alone(const Socket& socket);

// Whether a FIN may mean that the peer has died on unread bytes.
bool has_bytes_at_stake(const Socket& socket);

// Whether a wait has met the FIN of a dead reader that may have an heir. Only that end's kernel can tell, by
// its answer to the recalled bytes.
bool is_fin_in_doubt(const Socket& socket);

// Before a write behind bytes that the reader has left unread for a while. A program that only writes would
// otherwise depend on the agent for the news of a death.
inline bool is_time_to_look_for_death(const channel::Ring& outgoing, int64_t now) {
  constexpr int64_t kInterval = 200 * kMicrosecond;  // for the thread, over all its sockets
  return now - rough_time_of(stamp_of(outgoing)) >= kInterval &&
         now - front::this_thread().looked_for_death_at >= kInterval;
}
// With no lock held.
void look_for_death(Socket& socket);

// getpeername for Fact::kPeerHasClosed.
long get_closed_peers_name(const Call& call);

// Whether the connection has been reset, and a ring may have bytes that the kernel's queue never got.
bool may_lack_ring_bytes(const Socket& socket);
// For a read to which the kernel has given 0, perhaps because another call has taken the reset. Returns
// -ECONNRESET if that end would skip such bytes, and otherwise 0.
long error_for_skipped_bytes(Socket& socket);
// As on TCP, only one holder's read gets the error.
void note_failed_read(Socket& socket);

// With process_lock and the slot, before another holder may read. Nobody will recall the bytes of a writer
// that has died or failed, so that holder must get an error in their place. As a rule the kernel has one.
void fail_if_bytes_are_stranded(Socket& socket);

}  // namespace nearwire::guest
