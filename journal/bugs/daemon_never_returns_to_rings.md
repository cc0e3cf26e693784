# A daemon never returned to rings

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A program put its socket in an epoll set and called `daemon`. Its incoming bytes stayed on TCP for good.

**Cause.** The same as in [the forking server](forking_servers_child_hangs.md). Here the count of -1 kept the ring shut.

**Fix.** The child counts its watches.

**Test.** `tests/bugs/fork_and_exec/daemon_never_returns_to_rings.py`, and
`SharedEpoll.ChildReturnsToRingsWithAWatchedSocketOnceItsParentHasGone`.
