// What the kernel needs in order to connect a socket again, although a rebuild sends no packet. The caller is
// in the socket's network namespace.
#pragma once

#include <optional>

#include "sockets/flow.hpp"

namespace nearwire::sockets {

// A connection outlives its address and its route, but `bind` and `connect` insist on both. A transparent
// socket may bind to any address, and over IPv4 one that is bound to a device which is up needs no route.
struct Detour {
  int device;
};

// Tries `flow` with a scratch socket, and leaves `socket` alone. Gives no detour if none is needed, and
// throws if none helps.
std::optional<Detour> find_route(int socket, const Flow& flow);
void take_detour(int socket, Detour detour);

// Binding to an IPv6 address sets IPV6_V6ONLY for good. So this is the wildcard if `connect` will choose the
// same address by itself.
Endpoint name_to_bind(int socket, const Flow& flow);

// With TCP_FASTOPEN_CONNECT, `connect` is put off until the first write if the kernel has a cookie for the
// peer. This makes it forget that cookie, which it asks for again in the next handshake.
void forget_fast_open_cookie(const Address& peer);

}  // namespace nearwire::sockets
