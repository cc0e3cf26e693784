# A wait reports a socket that was closed unseen

This bug is open.

**Found by.** A model.

**Cause.** `poll` and epoll answer from the ring, and do no upkeep. Only a call on that number, or its reuse, makes the guest [compare the cookie](unseen_close_gives_next_file_ring_bytes.md).
A comparison for each event would cost the system call that rings save.

**Test.** `tests/bugs/descriptors/wait_reports_socket_that_was_closed_unseen.py`, which is expected to fail.
