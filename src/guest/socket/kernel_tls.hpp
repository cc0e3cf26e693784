// Kernel TLS that has been asked for, and has no keys yet.
//
// Some releases of OpenSSL attach the "tls" upper layer to every socket, and seldom give it keys. Until then
// it changes no byte, but the kernel may refuse to disconnect such a socket, which a hand-back needs. So the
// guest only notes the request, in a mark that every holder sees, and the socket may use rings. The layer is
// attached when the program goes on to use it, or when the socket leaves Nearwire's sight.
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::guest {

// For setsockopt. Whether it asks for TCP_ULP "tls", on a socket that is connected and has no upper layer.
bool asks_for_tls(const Call& call);

// For such a call, if the kernel has TLS. False if the kernel must see it now.
bool put_off_tls(int descriptor);

// For setsockopt and getsockopt. Whether the call needs a layer that has been put off.
bool needs_tls_attached(const Call& call);

// Once the kernel has all the socket's bytes. Does nothing unless it was put off.
void attach_tls(int descriptor);

}  // namespace nearwire::guest
