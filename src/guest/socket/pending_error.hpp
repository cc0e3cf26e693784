// A held error is one that the kernel's socket does not have, because the guest took it too early or made it
// up. The next call reports it, once, whichever holder of the socket makes that call. Each holder that knows
// of it has a copy, and the first to report it leaves a kToldMark. None of this needs a lock.
#pragma once

namespace nearwire::guest {

struct Socket;

void hold_error(Socket& socket, int error);
// 0 if there is none.
int held_error(const Socket& socket);
// Returns that error, negated, or 0.
long take_held_error(Socket& socket);
// Whether a holder of a shared socket has reported one.
bool was_error_told(const Socket& socket);

}  // namespace nearwire::guest
