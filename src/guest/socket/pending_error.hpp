// A held error is one that the kernel's socket does not have, because the guest took it too early or made it
// up. The next call reports it, once, whichever holder of the socket makes that call. Each holder that knows
// of it has a copy, and the first to report it leaves a kToldMark. None of this needs a lock.
#pragma once

namespace nearwire::guest {

struct Socket;

// A reset that a dump may have lost (protocol/wire/unread_reset.hpp).
bool has_unread_reset(int descriptor);
// Returns -ECONNRESET once for it, and otherwise 0.
long take_unread_reset(int descriptor);
void flag_unread_reset(int descriptor);
// Before a shutdown for writing, or after an EPIPE. A closed socket is then no sign of such a reset.
void expect_clean_close(int descriptor, bool has_told_program);

// Its messages give POLLERR too, which then proves no error.
bool uses_error_queue(int descriptor);
// After a FIN the kernel answers reads with 0, ahead of any error that came later. It cannot tell with a page
// or more unread, and the answer is then yes.
bool fin_hides_errors(int descriptor);

void hold_error(Socket& socket, int error);
// For an error that a step of the guest's has taken from the kernel's socket. The other holders can learn of
// it.
void hold_taken_error(Socket& socket, int error);
// After that, for a step of a write. A holder with no guest would read a clean end, so this leaves it another
// error in the kernel's socket.
void leave_stand_in_error(const Socket& socket);
// The same for a held error, before the socket changes hands. False if a FIN would hide it.
bool leave_error_in_kernel(const Socket& socket, int error);
// For a kernel call's result. Gives the error that a stand-in is for.
long past_stand_in_error(const Socket& socket, long result);
// Before the socket changes hands, so that the next holder gets an error that a dump has lost.
void learn_of_reset_before_dump(Socket& socket);
// Once the socket has changed hands, so that the next holder gets an error that a relative has taken.
void learn_of_relatives_error(Socket& socket);
// When the kernel has answered a read with 0, as it does once the error has been taken. It may wait for
// another thread's step, so no lock or turn may be held.
void learn_of_taken_error(Socket& socket);
// 0 if there is none.
int held_error(const Socket& socket);
// Returns that error, negated, or 0.
long take_held_error(Socket& socket);
// Whether a holder of a shared socket has reported one.
bool was_error_told(const Socket& socket);

// Around a kernel call that follows bytes of the same call of the program's, until any error that it takes is
// held. Meanwhile the process's other threads do not believe an end of file.
class MayTakeError {
 public:
  explicit MayTakeError(Socket& socket);
  ~MayTakeError();
  MayTakeError(const MayTakeError&) = delete;
  MayTakeError& operator=(const MayTakeError&) = delete;

 private:
  Socket& socket_;
  int count_;
};

// The same for the other holders too, in a write. With the sending turn.
class TakingStep {
 public:
  explicit TakingStep(Socket& socket);
  ~TakingStep();
  TakingStep(const TakingStep&) = delete;
  TakingStep& operator=(const TakingStep&) = delete;

 private:
  MayTakeError for_threads_;
  int descriptor_;  // -1 if the socket has no other holder
};

}  // namespace nearwire::guest
