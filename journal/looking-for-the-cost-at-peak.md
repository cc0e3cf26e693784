# Looking for the cost at Larkspur's peak

[The comparison with 0.4.0](cost-of-the-lost-byte-fixes.md) had Larkspur's peak 13% lower at `445d9609`, in all six rounds.

**A wrong guess.** The share on rings had risen, so [the writer's wait](waiting-for-the-reader.md) was the suspect: a yield at an empty pool might waste a busy core.
Two builds left out the wait at an empty pool, and the whole wait. Four sets of 8 cores each ran two rounds of `bench peak --turns 12` side by side, on a machine with nothing else to do.

| Build | Over 0.4.0, range of eight rounds |
|---|---|
| As it is | 0.86 to 1.08 |
| No wait at an empty pool | 0.87 to 1.01 |
| No wait | 0.83 to 1.01 |

So the wait is not the cause, and here the loss is nearer 5%. Without turns, one build's rounds ranged from 11,300 to 17,000 requests per CPU-second, which says nothing.

**A profile.** These are percent of all samples on the eight cores, in two profiles of 4 s for each build.

| Function | 0.4.0 | Now |
|---|---|---|
| `inet_recvmsg` and `____sys_recvmsg` | 0, 0 | 0.7, 0.8 |
| `fdget` | 0.6, 0.6 | 1.0, 1.1 |
| `keep_up` | 1.3, 1.3 | 1.8, 1.6 |
| Idle | 14.8, 16.2 | 16.6, 18.6 |

That is [the look for a socket map](socket-maps.md), which each socket makes at its first call in a second. With 12,000 connections it is up to 24,000 system calls a second, each on a socket that is cold in the cache.
It explains about 2 points. The rest was not found. A dense host, where most calls are a socket's first in their second, should pay more; that was not profiled.

**Why it stays.** The look is what bounds the time in which [a late map can reorder bytes](bugs/late_map_sends_bytes_round_ring.md). The next thing to try is to skip it while the agent says that the machine has no socket map at all.
