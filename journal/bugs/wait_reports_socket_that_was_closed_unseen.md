# A wait reports a socket that was closed unseen

**Found by.** A model.

**Cause.** `poll` and epoll answer from the ring, and do no upkeep. Only a call on that number, or its reuse, makes the guest [compare the cookie](unseen_close_gives_next_file_ring_bytes.md).

**Fix.** A wait asks the kernel before it reports ring bytes, [where reads and writes do](unseen_dup2_is_noticed_late.md). That is one system call for each such event.

**Test.** `tests/bugs/descriptors/wait_reports_socket_that_was_closed_unseen.py`
