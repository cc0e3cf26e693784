# An heir's FIN was taken for its parent's death

**Found by.** One run of `chaos.hands`. Release 0.5.0 does not have it.

**How it showed.** A reader was killed on unread ring bytes. Its child read them, answered and shut down within 100 ms. A new holder of the other socket got the answer and then `ECONNRESET`.

**Cause.** After such a death the agent waits 100 ms for a FIN, which proves that the bytes were lost. The writer recalled them meanwhile, and the FIN that came was the child's own.
Our first two scripts did not show it. The writer's process must also end with its slot still attached, which leaves it a few milliseconds.

**Fix.** After the wait, the agent looks again whether the bytes are still owed.
The agent now [recalls even behind a FIN](../proof-of-a-death.md), which also covers a child that shuts down before it has read.

**Test.** `tests/bugs/fork_and_exec/heirs_fin_is_taken_for_its_parents_death.py`
