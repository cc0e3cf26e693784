# An exit beside a held lock on links lost a cut-off reader's tail

**Found by.** A model, which delayed each of the agent's listings of links [to see what depends on them](../agent-tests-that-failed-by-chance.md).

**How it showed.** A server's VM exited on 2 MB while its reader was cut off. The reader got 130 to 260 kB and `ECONNRESET`.

**Cause.** The dead VM's host looked at its carrier twice before the first ping. Each look waits for the kernel's one lock on links, and partners wait only 1.1 s for the ping's result.

**Fix.** The first ping comes before those looks. Each later ping comes before the test for silence, so a time in which the agent stood still does not count as one.

**Test.** `tests/bugs/crashes/exit_beside_held_links_loses_tail.py`
