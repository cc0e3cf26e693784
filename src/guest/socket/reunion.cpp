#include "guest/socket/reunion.hpp"

namespace nearwire::guest {
namespace {

// Each slot prompts more than one offer, so the search gathers speed until the agent sets its pace.
constexpr uint32_t kMostPrompted = 16;
constexpr uint32_t kMostSearched = 1024;

// For each socket, a hash of its peer's address and this bit. A collision or a stale entry costs one offer.
constexpr uint32_t kParted = 1;
uint32_t peers[wire::Mailbox::kSockets];
uint32_t parted_count;
uint32_t cursor;

void set_entry(uint32_t& entry, uint32_t value) {
  parted_count += (value & kParted) - (entry & kParted);
  entry = value;
}

}  // namespace

void note_offered(const Socket& socket, const wire::Endpoint& remote) {
  uint32_t hash = 0;
  for (const uint8_t byte : remote.address) hash = hash * 257 + byte;
  set_entry(peers[sockets.index_of(socket)], hash << 1);
}

void note_detached(const Socket& socket) {
  uint32_t& entry = peers[sockets.index_of(socket)];
  if (socket.mapping->sealed() && socket.in.ring.collected() != 0) set_entry(entry, entry | kParted);
}

void prompt_others(const Socket& attached, bool (*offer)(Socket&)) {
  const uint32_t wanted = peers[sockets.index_of(attached)] | kParted;
  const auto count = static_cast<uint32_t>(sockets.end() - sockets.begin());
  uint32_t prompted = 0;
  for (uint32_t searched = 0; searched < count && searched < kMostSearched && parted_count > 0; ++searched) {
    cursor = cursor + 1 < count ? cursor + 1 : 0;
    if (peers[cursor] != wanted) continue;
    if (!offer(*sockets.at(cursor))) return;
    set_entry(peers[cursor], peers[cursor] & ~kParted);
    if (++prompted == kMostPrompted) return;
  }
}

}  // namespace nearwire::guest
