# A record of clients' calls after the last group of fixes

A model that wrote none of the code ran two loads on 3df03595 for 660 s, beside other work at a load average of over 100. VMs migrated, paused and crashed, hosts crashed and were cut off, and agents were killed, frozen and reloaded.
Neither load used CRIU or QEMU. Each checker caught every fault that was planted for it.

| Load | Size | Bytes | Faults |
|---|---|---|---|
| Recorded sessions | 2,987 sessions | 3.63 GB | 611 |
| The soak | 48,006 ends of connections | 46.6 GB | 1,936 |

There was no wrong byte, no truncation and no hang. **The run still failed, for three stalls.**

| Alarms | Cause |
|---|---|
| 237 resets and 86 failed connects | Partitions of over 1 s, as documented |
| 15 late errors, a late write and 12 slow hand-overs | A second fault or an absent agent, as documented |
| One `ECONNABORTED`, one back-off and one slow `lab crash` | A program outside Nearwire, TCP itself, and the lab |
| One end of file in place of a reset, for a write during a move | In replays, plain TCP did that 20 times of 183, and Nearwire 29 of 246 |
| A stall of 1.06 s | Probably TCP's back-off after a migration. That is not proved |
| Two stalls of 0.9 s | **Not explained.** One epoll process stood still just after its agent had thawed. It did not recur in 44 more freezes |

The tester widened two of the checker's rules after the run, for three of those resets and that end of file.

## On the final code

Another model that wrote none of the code repeated both loads for 420 s on a0a1597f, with the rules unchanged. No code has changed since. **All held,** and all 11 planted faults were caught.
The recorded sessions carried 2.5 GB under 376 faults, and the soak 31.6 GB under 1,278. The soak allowed 263 alarms, of which 242 came from partitions, 17 after second faults and 4 from slow hand-overs.
