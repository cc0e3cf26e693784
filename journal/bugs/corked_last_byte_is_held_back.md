# TCP_CORK held a ring's last byte back

**Found by.** A model, as an independent tester of [the last byte](../the-last-byte.md). No release has it.

**How it showed.** A corked writer forked while the agent was away. Its reader's 1,000 unread bytes became 999 for 200 ms, and a close on the last
read as a clean end.

**Cause.** The byte that was taken out of the ring waited in the writer's kernel.

**Fix.** If it has not left, the guest sets `TCP_NODELAY` for a moment, which sends it.

**Test.** `tests/bugs/sockets/corked_last_byte_is_held_back.py`.
