# Goals and bounds

This entry has the goals for real applications, common set-ups and dense hosts, and what limits each miss. "Now" is from [the figures before 0.5.0](figures-before-0.5.0.md) unless a link says otherwise.

## Profiles

These are single runs of 199d09e3 under `perf record -g -e cpu-clock`, on four cores of a very busy KVM guest. **Most hosts were halved to fit, and the drained one quartered.** Each cell is Nearwire's percentage of the samples, with TCP's in brackets.
The waker's part of a wake-up counts under bells, or under reads and writes. Rows with a star chose samples by the program's name, and may include a little other work. The rest chose them by cgroup.

| Work | Program | Switching and waiting | Kernel's reads and writes | Bells | Library | Of all, its copy | Other calls | Agent |
|---|---|---|---|---|---|---|---|---|
| Larkspur at 40% | 17 (12) | 24 (15) | 3 (73) | 25 | 25 | 5 | 3 (1) | 3 |
| At 10% | 18 (13) | 32 (23) | 4 (63) | 14 | 23 | 4 | 3 (1) | 7 |
| The third second of a cold start | 12 | 19 | 12 | 14 | 17 | 3 | 5 | 19 |
| Heavy mix at peak | 16 (8) | 13 (9) | 2 (82) | 12 | 55 | 31 | 2 (1) | 1 |
| 85% local at 40%, not migrating | 14 (11) | 18 (15) | 27 (73) | 16 | 17 | 3 | 2 (1) | 6 |
| At peak | 12 (8) | 12 (9) | 40 (82) | 8 | 25 | 6 | 3 (1) | 1 |
| 5% local at 40% | 8 (9) | 15 (16) | 67 (75) | 1 | 6 | 0 | 1 (1) | 2 |
| No local peer, at peak* | 6 (7) | 9 (9) | 82 (83) | 0 | 1 | 0 | 1 (1) | 1 |
| nginx behind nginx* | 12 (10) | 8 (9) | 35 (38) | 0 | 3 | 0 | 41 (43) | 1 |
| PHP-FPM* | 20 (20) | 8 (8) | 28 (30) | 0 | 5 | 0 | 38 (42) | 1 |
| gunicorn* | 36 (38) | 4 (4) | 26 (27) | 0 | 3 | 0 | 30 (29) | 1 |
| Checked stream | 28 (10) | 14 (6) | 0 (83) | 0 | 51 | 43 | 6 (0) | 0 |
| nginx, 1 MiB files | 13 (11) | 3 (2) | 47 (85) | 2 | 27 | 20 | 7 (2) | 0 |
| Java* | 56 (59) | 19 (14) | 2 (21) | 3 | 6 | 0 | 10 (6) | 3 |
| Node* | 74 (68) | 11 (9) | 0 (20) | 6 | 5 | 1 | 2 (2) | 1 |
| 110 VMs | 18 (13) | 25 (15) | 2 (71) | 23 | 25 | 5 | 2 (1) | 5 |
| 250 VMs | 18 (14) | 17 (16) | 10 (69) | 18 | 20 | 3 | 5 (1) | 11 |
| `dense`* | 16 (16) | 17 (17) | 19 (56) | 10 | 16 | 2 | 14 (10) | 9 |
| 24 workers at peak* | 16 (18) | 16 (17) | 46 (63) | 3 | 11 | 0 | 3 (1) | 5 |
| `pairing`, the agent's busiest second | 2 | 5 | 28 | 0 | 10 | 0 | 18 | 37 |
| A second of a drain | 6 (14) | 7 (19) | 20 (50) | 1 | 9 | 0 | 14 (17) | 43 |
| The busiest VM is away | 11 | 15 | 37 | 13 | 20 | 5 | 2 | 1 |

## The goals

A *ceiling* is the present gain with no agent, and a library that only copies. It keeps today's placement and wake-ups, and joins figures from two machines, so it is an estimate.
**Out of reach** means that the goal lies at or beyond that, or beyond bare queues. **Room** means that nothing known forbids the goal, and we have not reached it.

| Work | Goal (p99) | Now | Bound | Verdict |
|---|---|---|---|---|
| hotelReservation; at peak | 1.5; 1.3 (0.8) | [1.31; 1.25](figures-after-vigils.md) | [Its profile](go-on-one-thread.md) is mostly its own code | Missed, in one round |
| socialNetwork; at peak | 1.15; 1.1 (1.0) | 1.02; 1.01 | [1.08 with free rings](cost-of-a-blocking-thread.md) | Out of reach |
| Go; gRPC | 2.1 (1.0) | 2.76; 2.31 | | Met |
| Java | 1.7 (1.0) | 1.40 | Ceiling 1.54 | Out of reach |
| Node | No fall from 1.38 | 1.25 | Ceiling 1.3 | The library is too small a part to explain the fall, which is untraced |
| Larkspur at 40% | 3.1 (0.6), twice sockmap | 3.03 (0.75), 1.9 times | Ceiling 3.9 | Room |
| At 10% | 2.5 (0.9) | 2.20 (1.13) | Ceiling 3.0, and more [on two cores](placement-trials.md) | Room |
| Cold start | Within a tenth | A third low | 6,000 connections took about 3 more CPU-seconds, over nine seconds | Room only by pairing rare connections later, or far more cheaply |
| 85% local | 2.0 (0.8) | 1.81 (0.68) | Ceiling 2.3, [bare queues 1.94](the-agent-and-the-tail.md) | Out of reach, narrowly |
| At peak | 3.3 | 2.32 | Ceiling 2.9, bare queues 3.0 | Out of reach |
| Heavy mix | 5.0 (0.3) | 3.72 (0.31) | Ceiling 5.0. In one later round bare queues had 4.52, and Nearwire 4.34 | Out of reach |
| Checked stream; iperf3 | 3.3; 4.0 | 2.94; 3.96 | Ceiling 3.2; [a roofline](streams-on-one-core.md) | At the bound of two copies; within the noise |
| nginx, 1 MiB files | 1.0 | 0.80 | Ceiling 0.86, since TCP copies once. The profiled run itself gained 1.3 | Out of reach between far cores |
| Kestrel | 1.3; 2.4 at peak | [3.9 or more at peak](what-short-connections-still-cost.md) | | Met at peak, not timed at 40% |
| No local peer | 0.99 (1.05) | 0.92, or 0.98 in turns | Nearwire has 2% of the samples | Room of about 1% |
| 5% local | 0.99 (1.05) | [1.11 to 1.25 (about 1.3)](placement-trials.md) | | Gain met. p99 missed, with no bound known |
| A connection for each request | 0.98 | 0.90 to 0.92 | Nearwire has 4 to 6%, [in many small parts](what-short-connections-still-cost.md) | Room |
| A process for each | 0.95 | 0.81 | [The pages of a fork](pages-of-a-fork.md) | Missed |
| `large` | 3.2, agent under 0.1 | 2.68, 0.06 | **Not profiled on 32 cores.** Larkspur's shares give 3.5, and [fewer homes](placement-trials.md) 3.4 with a long tail | Room |
| 110 VMs | 2.8 (0.8) | 2.22 (0.39) | Ceiling 3.0 | Little room: five sixths of our cost would have to go |
| 250 VMs | 2.5 (1.0), 1 GiB | 1.65 (1.06), 457 MiB | Ceiling 2.3 while it is still pairing. [Later](placement-trials.md) it gains 2.09 | Out of reach at first, room later |
| `dense` | 1.8 (1.0) | 1.24 (1.25) | Ceiling 1.6, or 2.1 if every byte were also on rings for nothing. [Another estimate](cold-turns.md) is 1.8 | Out of reach while pairing has a cost |
| 24 workers | TCP's | 0.82 (1.43) | Ceiling 0.98 at that age. [Later](placement-trials.md) it gains 0.85 to 1.07 | About TCP's at best. Retreat does not help |
| Pairings a second | 40,000 | 28,300 | About 150 µs each in the agent and guests, so the goal takes six of eight cores | Room |
| Commands; a restart | | All within their times | | Met |
| A drain | 1.3 times TCP's | 1.45 | The agents spend about 130 µs a connection, much of it [listing sockets](the-agent-and-the-tail.md) | Room |
| The busiest VM leaves | 50 ms | 150 | TCP goes from 1% of the samples to 37%, and the host from 1.9 cores to 2.6 of 3 | No bound on the tail is known. The added work is the kernel's |

These goals were not profiled or timed again here: [generated code](generated-code.md), [threads that poll beside a pipe](pollers-beside-a-pipe.md), [Redis during a save](beside-an-idle-child.md),
[Node's cluster](counting-references.md), PostgreSQL's pool, [upgrades](room-to-grow.md), and a dense host's time to 95% on rings.
