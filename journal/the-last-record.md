# The last check

A model that wrote none of Nearwire's code recorded what programs sent and got back while nodes failed under load, and judged the
record against the promises. The code was commit `0fde94f`.

**No run had a wrong byte or a false end of file. One connection hung for good, which breaks B4. That was seen once and is not traced.** Some errors came later than 2 s
behind a second fault, and long partitions reset healthy connections. The documents admit both of those.

## Method

The runs used the unchanged programs, as separate processes, on four cores of a busy machine with Linux 7.3. Each had a fresh seed, and
none on this commit is left out. Earlier models wrote the first three loads and their checkers.

| Load | What it does | Planted faults that its checker caught |
|---|---|---|
| Everyday | Blocking, `poll`, `select` and epoll programs, a proxy and a forking server | Wrong bytes |
| Soak | The same kinds of wait, Go programs, and sockets that change hands | Wrong bytes, a false end of file, a late error, a hang and a needless reset |
| Hand-overs | Both ends fork, execute, pass sockets, drop privilege and die | A skipped byte and a false end of file |
| Shared sets | Forked workers share one epoll set and its sockets | None was planted. It caught a real doubled one-shot event in `4fa5591` |

As it came, the hand-over load had unread ring bytes at only 1 of 528 sampled hand-overs, because its frequent `splice` calls kept
sockets on TCP. The model made those calls rare and added a warm-up. Two controls ran on plain TCP. The everyday one was clean. In the soak's,
three readers waited for ever for a reset that the network had lost.

## The runs

The share on rings is the agents' own figure. It is a share of all counted traffic, including that between hosts, and a crashed host's counts are
lost. Agent faults are kills, freezes, reloads and restarts. The wait runs from a crash to the partner's error.

| Load and faults | Seed | Seconds | Connections | GB | On rings | Migrations | Crashes | Agent faults | Longest wait |
|---|---|---|---|---|---|---|---|---|---|
| Soak, every fault | 94201 | 60 | 3,527 | 6.4 | 33% | 88 | 17 VMs, 1 host | 24 | 3.17 s |
| Everyday, every fault | 94202 | 60 | 1,364 | 4.4 | 36% | 68 | 4 VMs | 26 | 0.97 s |
| Soak, crashes | 94203 | 45 | 2,825 | 4.9 | 46% | 41 | 22 VMs, 5 hosts | 32 | 1.52 s |
| Soak, changes of hands | 94204 | 40 | 1,042 | 1.7 | 5% | 34 | 19 VMs | 19 | 0.34 s |
| Everyday, migrations | 94205 | 45 | 1,577 | 3.7 | 32% | 71 | 11 VMs | 22 | 14.84 s |
| Soak, agent faults | 94206 | 40 | 2,594 | 5.6 | 31% | 68 | 0 | 39 | |
| Hand-overs, kills and reloads | 94207 | 30 | 869 | 2.4 | 52% | 88 | 0 | 28 | |
| Hand-overs, kills and freezes | 94208 | 30 | 697 | 1.5 | 32% | 14 | 0 | 48 | |
| Everyday, switches | 94209 | 20 | 387 | 1.7 | 50% | 513 called off | 0 | 0 | |
| Shared sets | None | 20 | 576 | Not counted | Not counted | About 24 called off | 0 | Not counted | |
| Everyday, forks | 94211 | 25 | 477 | 1.8 | 48% | 235 called off | 0 | 2 | |
| Soak, crashes | 94212 | 45 | 3,659 | 7.4 | 33% | 56 | 30 VMs, 1 host | 24 | 0.71 s |
| Everyday, forks | 94213 | 25 | 597 | 1.8 | 50% | 176 called off | 0 | 5 | |

The soaks had 7,054 changes of hands, and 1,241 of them had unread ring bytes. The hand-over load had 17,274, with unread ring bytes at 792 of the 11,573 that it sampled.

## Breaches

1. **An edge-triggered epoll reader slept for good with 1,254 bytes unread in its ring (B4, D17; seed 94211).** It still slept 95 s later, and the kernel's
   queues were empty. Another thread of its process forked or spawned a helper about ten times a second. No fault came within 1.8 s of the stop.
   This is not among the known faults. It was seen once. A second run of that load and a smaller script aimed at it did not repeat it.
   A lost edge beside a `fork` is the likely cause, but it is not traced, and a fault in the load is not ruled out.
2. One error came 3.17 s after a crash, while the partner's agent was frozen (B3; seed 94201). This is a known fault.
3. Fourteen errors came 2.6 to 3.9 s after a crash, because the partner or the proxy before it was paused for 3 s (B3; seed 94205). Each came within 0.7 s of the pause's end.
4. Two clients of a proxy got their error after 14.84 s, and only because their VM then migrated (B3, B4; seed 94205). The proxy had passed the crash on
   as a reset while their VM was paused. This fits the known fault of a lost reset. In a separate trial, a reader waited in the same way on plain TCP.
5. Four partitions of 1.4 to 2.7 s reset 64 ends of healthy connections and failed 18 calls of `connect` (B5, B6; seed 94201). This is the documented price of an error within 2 s.
6. Three changes of hands took 1.0 to 3.4 s while the agent was frozen or dead (B6; seeds 94201 and 94206). That is within D16's bound.
7. Two readers stood still for 0.9 and 1.0 s with bytes or an end owed, and then went on (seeds 94203 and 94206). One was on TCP between hosts, and the other
   had just had a hand-back under a frozen agent. Neither is traced.

The checker also listed 24 refused calls of `connect`. All came in a run's first 0.6 s, while the servers were starting, so they are the load's own.

A separate script broke B3 on hosts with no fleet. If a VM has migrated and its old host's agent is then reloaded, `vm remove --crashed`
there gives the partner no error. With no reload the error comes in 0.25 s, and `4fa5591` gave it in 1.3 s after a reload. The fleet's page now lists this limit.

## The promises

"Held" means that these runs exercised the promise and showed no breach.

| Promises | Verdict | Grounds |
|---|---|---|
| B1, B13, M1, M2, D3 | Held | Every byte that was read was checked |
| B2, D1, D2, D8, D11 | Held | There was no false end of file, and unread bytes gave a reset |
| B3, F1 | Broke behind a second fault | See breaches 2 to 4. Every other error came within 2 s |
| B4, D17 | **Broke** | See breaches 1 and 4 |
| B5, B6 | Broke in long partitions, and B6 in an agent's absence | See breaches 5 and 6. No other healthy connection had an error |
| F12 | Held with a fleet, and broke without one | See the separate script |
| B7, B8, B9, M7 | Held | Lasting connections returned to rings. The checker's four exceptions were the sockets of breach 1 |
| M3, M4, M8, M10, R5, R6 | Held | Migrations, those called off and pauses cost no connection |
| D12, D13, D14, D16 | Held in part | The loads used `fork`, `exec`, spawning, passing and sandboxes, but not `pidfd_getfd` or io_uring |
| D4, D10, P1, P2 | Held in part | Only the loads' own calls were judged, with glibc, static and Go programs |
| F3, F6, F7, F9, F14 | Held in part | A host's crash gave its errors within 1.52 s. No run had queues, clock steps or stalled disks |
| A2, A5, O10, L3 | Held | Agent faults and switches cost no connection, and no sample was over the budget |
| D22, D23, F2 | Could not judge | The record does not resolve such short times on busy cores. The median error came 0.2 s after a VM's crash |
| L12 | Held in part | One run looked for channels that stayed mapped, and found none |
| B10 to B12, B14 to B16, and every other D, M, F, A, L, P, O and R | Could not judge | The runs did not exercise or measure them |
| Every T, K and U | Could not judge | The runs had no hostile VM, container runtime, installation or upgrade |

## Afterwards

Another model repeated breach 1, and [fixed its likely cause](bugs/fork_beside_wait_loses_read_edge.md). That, ce05f58 and [the order of two locks](bugs/crash_takes_two_locks_in_the_wrong_order.md) are the only changes to the code since these runs.
In 25 more runs of that load on 0fde94f, one write gave `EAGAIN` just after `poll` had found the socket writable (D10). That is not traced. Three of 12 runs on 4fa5591 had a read
give `EAGAIN` in the same way, and none on 0fde94f did.

With that fix, a third model ran the load 17 times. None hung, which proves little at that rate, and one had the `EAGAIN` after epoll. Stepping both threads lost 7 edges in 184 rounds
before the fix, and none in 2,770 after it. It also found [a smaller fault](bugs/zero_wait_misses_unread_byte.md).
