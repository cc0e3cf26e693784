// CRIU saves no socket's error, and restores a connection that was reset as one that has ended cleanly. It
// does save options. So before a dump the agent sets this one on each closed socket whose reader has an error
// still to come, and the guest clears it when a holder is given that error. TCP itself ignores it.
//
// A reset may come after the agent's last look. So the agent also flags each open connection, and sets the
// second option to say so. Until a holder shuts it down, only an error can close it.
#pragma once

#include <sys/socket.h>

namespace nearwire::wire {

inline constexpr int kUnreadResetOption = SO_NO_CHECK;
inline constexpr int kWasOpenOption = SO_BROADCAST;

}  // namespace nearwire::wire
