# The agent's recall took a reset that a child should have read

**Found by.** A model, as an independent tester, in a random record of forks and kills.

**How it showed.** A peer's reset arrived just before the agent's send. A forked child, or a command that it started, then read a clean end of file.

**Cause.** The send took the socket's one error. The agent left it in the slot, which only the slot's own process reads.

**Fix.** The agent also leaves it in a mark on the socket, before it lets any other holder go on.

**Test.** `tests/bugs/hand_back/agents_recall_takes_reset_from_child.py`.
