# A slow recovery skips a killed writer's heirs

This bug is open. A pause of the agent no longer causes it.

**Found by.** [A record of forking workers under faults](../promises-of-0.6.0.md#what-broke), in which a new agent was frozen for 1.5 s.

**How it shows.** Writers are killed while no worker of the agent runs, and their children have the sockets. If the next worker's search for those children takes over a second, their connections are reset. No byte is skipped.

**Cause.** The channel is found in the survivor's VM, whose seal waits for the search. So the search has one second, lest one VM hold up another. That was a second of wall time.

**What failed.** We let the later searches run in the background, and all three connections were still reset. Once the seal is finished, the dead writer's run is stranded and the reader takes those bytes from the ring, so a late recall must do nothing.

**What helped.** The search now waits in steps of 50 ms, and a step costs it no more than that. We ran the script with delays of 150 ms, and froze the agent for 1.3 s in the first of them.
All nine connections of three runs were reset before the change, and none after it. That form is not among the tests, since it would fail on a machine so busy that the search itself takes a second.

**Test.** `tests/bugs/fork_and_exec/slow_recovery_skips_heirs.py`, which is expected to fail.
