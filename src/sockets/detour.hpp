// Lists and resets the TCP sockets of the calling thread's network namespace without sock_diag.
//
// sock_diag waits for each socket's lock, which the socket's owner can hold for any time. Before Linux 6.9 it
// holds a lock of the whole machine's meanwhile, so that one program stops it for every namespace. These
// calls take neither lock. They are slower, and learn nothing of when a socket last heard its peer.
#pragma once

#include <set>
#include <vector>

#include "sockets/flow.hpp"

namespace nearwire::sockets {

struct TableEntry {
  Flow flow;
  bool connecting = false;
  bool finished = false;  // it has its peer's FIN, and no byte to send
  bool held = true;       // by a program or a listener
};

// Every socket with a peer, from /proc.
std::vector<TableEntry> read_tcp_table();

// Each socket's holders read what had arrived and then get ECONNRESET. Returns how many resets were sent.
//
// A socket takes a reset only with the exact sequence number that it expects. It gives that number away in
// its answer to a stray SYN, which a tap reads on its way out. So a socket is left as it was if it has
// answered another in the last 500 ms, if it is locked, or if the answer finds no way to its peer.
size_t reset_with_packets(std::set<Flow> flows);

}  // namespace nearwire::sockets
