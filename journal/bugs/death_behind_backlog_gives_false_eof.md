# A death behind a backlog read as a clean end

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A peer was killed on unread ring bytes while its answer was backed up. A helper that got the socket read the cut answer
and an end of file. So did the partner itself, if the peer had shut down.

**Cause.** The writer waited for the dead socket's FIN, in case a child still held the socket, and that FIN lay behind the backlog.
It also believed any FIN from a peer that had shut down, even one that arrived after the death.

**Fix.** The agent's word of the death is enough, and `shutdown` ends both rings, so that the kernel sends that reset itself.
See [the journal of endings](../how-connections-end.md).

**Test.** `tests/bugs/sockets/death_behind_backlog_gives_false_eof.py`, and the differential case `Ending.BehindABacklogIsAResetAtOnce`.
