#include "guest/process/cookie_index.hpp"

namespace nearwire::guest {
namespace {

// A hash table with chains. A link is 1 more than a socket's index, or 0 at the end of a chain.
uint32_t first_links[4096];
uint32_t* next_links;   // by the socket's index
Atomic<bool> is_built;  // set last, since the child of a vfork may be killed as it builds the table

// The kernel counts cookies up, so their low bits are spread well.
uint32_t& chain_for(uint64_t cookie) {
  return first_links[cookie % std::size(first_links)];
}

bool is_indexed(const Socket& socket) {
  return socket.kind == File::Kind::kSocket && socket.descriptor_count > 0;
}

void link_in(const Socket& socket) {
  next_links[socket.index()] = std::exchange(chain_for(socket.holders.cookie()), socket.index() + 1);
}

// False if there is no memory.
bool build() {
  if (next_links != nullptr) {
    __builtin_memset(first_links, 0, sizeof first_links);
  } else {
    next_links = static_cast<uint32_t*>(map_private(wire::Mailbox::kSockets * sizeof *next_links));
    if (next_links == nullptr) return false;
  }
  asm volatile("" ::: "memory");
  for (const Socket& socket : sockets) {
    if (is_indexed(socket)) link_in(socket);
  }
  is_built.store(true);
  return true;
}

Socket* search_all_for(uint64_t cookie) {
  for (Socket& socket : sockets) {
    if (is_indexed(socket) && socket.holders.cookie() == cookie) return &socket;
  }
  return nullptr;
}

}  // namespace

Socket* socket_with_cookie(uint64_t cookie) {
  if (cookie == 0 || sockets.count() == 0) return nullptr;
  if (!is_built.load() && !build()) return search_all_for(cookie);
  for (uint32_t link = chain_for(cookie); link != 0; link = next_links[link - 1]) {
    if (Socket* socket = sockets.at(link - 1); socket->holders.cookie() == cookie) return socket;
  }
  return nullptr;
}

void add_to_cookie_index(const Socket& socket) {
  if (is_built.load()) link_in(socket);
}

void remove_from_cookie_index(const Socket& socket) {
  if (!is_built.load()) return;
  uint32_t* link = &chain_for(socket.holders.cookie());
  while (*link != 0 && *link != socket.index() + 1) link = &next_links[*link - 1];
  if (*link != 0) *link = next_links[socket.index()];
}

}  // namespace nearwire::guest
