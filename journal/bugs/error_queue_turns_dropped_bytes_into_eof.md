# The error queue turned dropped bytes into an end of file

**Found by.** A model, which checked each use of `POLLERR` after [an earlier bug](error_queue_hides_lost_bytes.md).

**How it showed.** Both ends had shut down, and one had an uncollected zero-copy completion. It [entered a sandbox with no agent](sandbox_without_agent_loses_socket.md), and read a clean end in place of its unread bytes.

**Cause.** Disconnecting a closed socket leaves no error. The guest took the completion's `POLLERR` for one and shut the socket down, so reads gave 0.

**Fix.** A socket that uses its error queue is shut down only if the disconnect was of a live connection. Otherwise its reads give `ENOTCONN`.

The same suspicion of `report_parents_loss` was wrong. There a false error only leaves the woken child in doubt, and it then reads the FIN as a reset. We tried it with and without a shutdown and unread bytes, and each read gave `ECONNRESET`.

**Test.** `tests/bugs/sandboxes/error_queue_turns_dropped_bytes_into_eof.py`
