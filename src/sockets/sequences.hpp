// Reads a TCP socket's sequence numbers with no lock, packet or descriptor. A small BPF program, which is
// attached to nothing, looks the socket up each time that it is run.
#pragma once

#include <cstdint>
#include <optional>

#include "sockets/flow.hpp"

namespace nearwire::sockets {

struct Sequences {
  uint32_t expected;        // rcv_nxt
  uint32_t received;        // how far that has moved
  uint32_t unacknowledged;  // snd_una
  uint32_t acknowledged;    // how far that has moved
};

struct SocketPlace {
  int netns;
  Flow flow;
  uint32_t interface = 0;  // the one that the socket is bound to
};

// Why this process cannot read sequence numbers, or 0 if it can. The first call settles that for good.
int bpf_refusal();

// Looks in the calling thread's network namespace. Nothing if there is no such connection, or BPF is refused.
std::optional<Sequences> read_sequences(const Flow& flow, uint32_t interface);

// True if the two sockets' streams began at the same numbers, in both directions. A true pair fails if a
// packet is being counted at that very moment, and always once TCP_REPAIR has rebuilt either socket.
bool are_one_connection(const Sequences& one, const Sequences& other);
bool are_one_connection(const SocketPlace& one, const SocketPlace& other);

}  // namespace nearwire::sockets
