# The error queue hid a failed hand-back

**Found by.** A model, which read it in the code, and another showed it.

**How it showed.** `strace` failed one of the agent's calls in a hand-back, and stopped it once it had stamped the failure. The holder had an uncollected zero-copy completion, and read on past its lost bytes.

**Cause.** The guest took the completion's `POLLERR` to mean that the agent had already dropped the connection.

**Fix.** The guest drops the connection itself unless the socket [is disconnected](closed_socket_hides_failed_hand_back.md) too.

**Test.** `tests/bugs/hand_back/error_queue_hides_failed_hand_back.py`
