# A child's half-close was taken for a death

**Found by.** A model, as tester. Release 0.5.0 does not have it.

**How it showed.** A forked child half-closed with 600,000 bytes unread, and its healthy peer got `ECONNRESET`. A daemon that did so while the agent was paused read a clean end and no bytes.

**Cause.** Only the process with the slot announces its FIN. The guest took any other FIN for a death. So did the agent, which then removed the writer's marks with no recall.

**Fix.** The run is always recalled. A reset is reported only if the peer's kernel answers with one, or the reader is dead and never forked. [The decision](../proof-of-a-death.md) has the options.

**Test.** `tests/bugs/fork_and_exec/childs_half_close_is_taken_for_a_death.py`
