# A hand-over with no memory reset the connection

**Found by.** A model, which read it in the code.

**How it showed.** At `RLIMIT_AS`, an `exec`, a `sendmsg` of the socket or a `pidfd_getfd` reset a connection that had unread ring bytes, even if
the `exec` then failed.

**Cause.** The bytes are copied to new memory. Only `fork` could refuse to go on without it.

**Fix.** `exec` and `sendmsg` give `ENOMEM`, and `pidfd_getfd` gives `EBUSY`. The bytes stay where they are. A program that has no memory for the
bytes in a wrapper gets an unconnected socket, and the other holders lose nothing.

**Test.** `tests/bugs/hand_back/hand_over_without_memory_resets.py`.
