#include "sockets/sequences.hpp"

#include <sequences.skel.h>

#include "base/netns.hpp"
#include "sockets/lookup.hpp"

namespace nearwire::sockets {
namespace {

using SequencesLookup = Lookup<sequences_bpf, SequencesPacket>;

std::optional<Sequences> read_at(const SocketPlace& place) {
  const base::NetnsVisit visit(place.netns);
  return read_sequences(place.flow, place.interface);
}

// The end that called counts its SYN among what has been acknowledged, and no reader counts one.
bool began_alike(const Sequences& writer, const Sequences& reader) {
  return (reader.expected - reader.received) - (writer.unacknowledged - writer.acknowledged) <= 1;
}

}  // namespace

int bpf_refusal() {
  return SequencesLookup::get().refusal();
}

std::optional<Sequences> read_sequences(const Flow& flow, uint32_t interface) {
  const SequencesPacket packet = SequencesLookup::get().ask(flow, interface);
  // With no such connection, the kernel finds the listener that would accept it.
  const bool is_connected =
      packet.state != 0 && packet.state != BPF_TCP_LISTEN && packet.state != BPF_TCP_SYN_SENT;
  if (!is_connected || packet.interface != interface) return std::nullopt;
  return Sequences{packet.expected, packet.received, packet.unacknowledged, packet.acknowledged};
}

// Nearness proves nothing. A first number is a hash of the addresses plus a clock, so two connections with
// the same addresses begin only as far apart as they were opened.
bool are_one_connection(const SocketPlace& one, const SocketPlace& other) {
  const auto ones = read_at(one);
  const auto others = read_at(other);
  return ones && others && are_one_connection(*ones, *others);
}

bool are_one_connection(const Sequences& one, const Sequences& other) {
  return began_alike(one, other) && began_alike(other, one);
}

}  // namespace nearwire::sockets
