// A socket can outlive its connection and be connected again. Nothing that the guest has kept of the old
// connection may then reach the new one. With no lock held.
#pragma once

#include "guest/sys/kernel.hpp"

namespace nearwire::guest {

// connect with AF_UNSPEC.
long disconnect(const Call& call);

// Before any other connect. If no call has told the program that its first connect succeeded, then after a
// reset the next one reports the error and disconnects the socket, and the one after that dials. Returns that
// error, or EISCONN, or 0 if the kernel is to answer.
long end_connection_before_redial(int descriptor);

}  // namespace nearwire::guest
