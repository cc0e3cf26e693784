# A crash behind a published port gives no error

A model found it, as an independent tester of an earlier fix.

**How it showed.** A container dialled another host's published port. The container behind it crashed while its host lived, and no FIN got
out. The client's read never ended.

**Cause.** A VM stands in for its host's address only when the host falls silent.

**First try.** Letting any death on that host have the connections asked gave the error, but [reset those
to a paused neighbour](unrelated_exit_resets_paused_published_port.md), and was undone.

**Fix.** The dead container's host [says which connections it had](twin_elsewhere_resets_peer_outside_hosts_subnets.md), by sequence numbers that no
translation changes. The error comes after 1.2 s.

**Test.** `tests/bugs/networks/published_container_crash_gives_no_error.py`
