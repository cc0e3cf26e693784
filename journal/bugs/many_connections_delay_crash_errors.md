# Many connections delayed a crash's errors

A model found it, as an independent tester.

**How it showed.** One VM had 120,000 idle connections to a host that crashed. In five runs of seven, every error came after 40 to 54 s.

**Cause.** A log of each sweep showed it. The review of the new VM had challenged six sockets that were still being set up, and its repeats kept that case open.
So at the crash the 63,000 sockets of that time counted as older than a doubt that had since been answered, and each sweep challenged and queried them all.
That took 1.3 s. A question is stale after 1 s, so each sweep began its count anew, and none gave the verdict until the challenges slowed down.

**Fix.** While nothing answers at a doubted address, a sweep challenges or queries 1,024 sockets at most. The verdict needs only the sample. Once the address answers, all are asked as before.

| Option | Why it was not built |
|---|---|
| Forget a doubt that has been answered | It removes this trigger only. A change of owner just before a crash would do the same |
| Limit every sweep | Each lists all the sockets again, so a next owner's resets would come seconds late |

**What is left.** The errors come from 1.5 s on, and the last has little to spare. Listing 120,000 sockets takes 0.3 s, and resetting them 0.3 s on eight cores.

**Test.** `SweepPlanners.ALargeVmsOpenChallengesDoNotHoldUpTheVerdict` in `tests/fleet/sweeper_test.cpp`. It has no script, since a real run needs eight quiet cores and is judged by the clock.
