// Other parties that add, drop or reroute a socket's bytes: a BPF socket map, or a packet rewriter.
//
// A ring opens when the two ends' counts of TCP bytes are equal, which proves nothing beside such a party.
// And a map can come at any moment. So once a count has moved, its end confirms it with the kernel before
// the ring opens on it again. tests/model/rerouting.pml checks that. A socket that is found to be rerouted
// has its rings sealed, and is barred where it would next be offered.
//
// A rewriter that has added some bytes makes the counts equal while as many are still on their way. So a run
// on the ring that follows TCP bytes needs proof that TCP is empty (tests/model/rewriter.pml). The writer
// begins it only once all its bytes are acknowledged, and the reader takes its first byte only if its kernel
// then has none. A rewriter may acknowledge bytes itself, so the two ends also compare their last bytes
// (protocol/channel/last_bytes.hpp).
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// Whether it must stay on TCP for that reason. One system call.
bool is_rerouted(const Socket& socket);

// FIONREAD, or the largest count if bytes wait in a map's own queue, which most kernels leave out of that.
uint32_t waiting_in_kernel(int descriptor);

// With the turn of that direction, a slot, a known count and no call in the kernel. Each makes system calls
// only if the count has moved since it last said yes.
bool confirm_taken(Socket& socket);                 // the program has read all that has arrived, and no more
bool confirm_sent(Socket& socket, bool may_sleep);  // just what the program wrote has been acknowledged

// With the receiving turn, before collected ring bytes are read. False if the kernel has bytes that nobody
// announced, whose place in the stream is unknown. The connection must then fail.
bool prove_run(Socket& socket);
// The same before the kernel is read, since ring bytes that have been read may have overtaken those.
bool prove_end_of_run(Socket& socket);

// After a write to the kernel, with the sending turn and a slot. A reader that has had as many bytes as were
// written sleeps on its ring, and would not hear of more that a map has added.
void look_after_write(Socket& socket);

// A part of the upkeep, with both turns. Rings that never close would go round a new map for ever.
// A quiet socket looks at its first call in each second, unless the agent has seen no map in the kernel as
// lately.
void look_for_map_now_and_then(Socket& socket, int64_t now);

}  // namespace nearwire::guest
