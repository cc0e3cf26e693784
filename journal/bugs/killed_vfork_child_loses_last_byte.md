# A killed vfork child lost a ring's last byte

**Found by.** A model, which read it in the code. It is in no release.

**How it showed.** With the agent away, a child was killed as it was about to [send the last byte](../the-last-byte.md). The reader never got that byte,
and [the parent hung](killed_vfork_child_hangs_parent.md).

**Cause.** Reset-on-close guards that moment, but the parent still had the socket, so the death closed nothing.

**Fix.** What the send needs is kept in the memory that the two share, and the parent finishes it. The kernel's count of bytes tells whether the child's
own send took place.

**Test.** `tests/bugs/fork_and_exec/killed_vfork_child_loses_last_byte.py`, which kills one child before the send and one after it.
