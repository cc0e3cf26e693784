# Passing a socket between two moves turns a reset into an end of file

**Found by.** A tester, a model, found it while checking [the fix for a command between two moves](command_between_two_moves_turns_reset_into_eof.md).

**How it shows.** A server aborts its answer, and CRIU moves the client. The client passes the socket to a worker with `SCM_RIGHTS` and closes its own copy.
After a second move the worker reads the half answer and a clean end of file. Without that move it reads `ECONNRESET`.

**Cause.** CRIU loses a pending error, so the guest notes it before a dump. By reading, the sender's note goes when it closes the socket.
The receiver has no note and [is not roused to make one](reset_between_two_moves_is_restored_as_eof.md), so the second dump loses the error for good.

**Fix.** The guest's note is gone. [The agent flags the socket itself](../resets-through-a-dump.md), and only if a read would give an error.

**Test.** `tests/bugs/migration/passing_between_two_moves_turns_reset_into_eof.py`
