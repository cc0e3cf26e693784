// CRIU saves no socket's error, and restores a connection that was reset as one that has ended cleanly. It
// does save options. So before a dump the agent sets this one on each closed socket whose reader has an error
// still to come, and the guest clears it when a holder is given that error. TCP itself ignores it.
#pragma once

#include <sys/socket.h>

namespace nearwire::wire {

inline constexpr int kUnreadResetOption = SO_NO_CHECK;

}  // namespace nearwire::wire
