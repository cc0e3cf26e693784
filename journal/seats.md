# Seats: one core for two threads that take turns

This solves "As many busy connections as cores" in [one rule for waiting](one-rule-for-waiting.md).

## The problem

Six to eight busy blocking connections on eight cores ran at 0.6 to 0.8 of TCP's rate. Of a client's thread and its server's, only one runs at a time, so they need
one core between them. TCP's wake-up tells the scheduler so, and a futex's cannot. Left apart, each wake-up rouses an idle core, which takes 30 µs in a virtual
machine, or queues behind a stranger.

TCP only gets this right once no core is idle. With one to four connections it too wakes an idle core twice for each request. So there was more to win than parity.

## Options

| Design | Verdict |
|---|---|
| Take some replies over TCP | [Built earlier](alternatives/shared-core/replies-over-tcp.patch), and did not work |
| Wake by a pipe or a socket, whose wake-up carries TCP's hint | Not built. It needs a descriptor for each thread, and gains no more than TCP does |
| Never sleep, and yield to the peer | Not built. The balancer parts two runnable threads while a core is idle |
| Move to the core that the peer names | Not built. One VM would steer another |
| Narrow the affinity for each sleep alone | Not built. It is two to four more system calls a turn, and races with an operator each time |
| **Both ends pick a core from the channel's and the slot's numbers** | Kept |

The agent gives out those numbers, and gives neighbouring ones to the connections of a pool and to the channels of a prefork server. So busy connections mostly get a core each, and
nothing passes between the VMs. A seat reuses all of a [home's](home-cores.md) care for operators, children and dead agents.

A thread cannot know whether its peer sat down, or who else wants that core. It does not need to: in each such case its wake-ups stay slow. So the one test is whether they
take under half as long as before. On a machine that wakes cores quickly, seats fail that test and are tried once in four seconds. Tries begin when the shared clock passes a
multiple of a power of two, so an end that has failed less often is always trying when the other is.

## Results

The server computes for 40 µs a request and the client for 8, in separate sessions, in a KVM guest with 8 cores of an AMD EPYC. Figures are over TCP's, by
[ab.py](alternatives/peak-waiting/ab.py), as the medians of three or four shuffled turns.

| Connections | Requests a second: before | With seats | Per CPU-second: before | With seats | p99 with seats |
|---|---|---|---|---|---|
| 1 | 1.27 | 3.00 | 1.28 | 2.40 | 0.34 |
| 2 | 1.29 | 2.61 | 1.38 | 2.25 | 0.52 |
| 4 | 1.45 | 2.92 | 1.57 | 2.28 | 0.29 |
| 6 | 0.76 | 1.59 | 1.04 | 1.43 | 0.38 |
| 7 | 0.81 | 1.23 | 1.00 | 1.23 | 0.76 |
| 8 | 1.20 | 1.18 | 1.21 | 1.18 | 0.85 |
| 9 | 1.20 | 1.17 | 1.18 | 1.18 | 0.83 |
| 12 | 1.17 | 1.28 | 1.19 | 1.24 | 0.71 |
| 16 | 1.16 | 1.19 | 1.17 | 1.19 | 0.71 |
| 64 | 1.20 | 1.17 | 1.21 | 1.19 | 0.85 |
| 4, with 5 µs of work on each side | 1.77 | 4.70 | 2.09 | 3.76 | 0.23 |
| 6, with 300 and 20 µs | 0.88 | 1.15 | 1.00 | 1.12 | 0.82 |

In this series the eight pairs had found each other without seats, as they sometimes do. With a fresh client each second, where they do not, seats took
the rate from between 0.65 and 0.8 of TCP's to 1.06; the first tenth of a second passes before the agent places a process. A ping-pong with no work still spins: its rounds are too short for a seat.

## Why it is not 1.3 from seven connections up

There TCP's pairs share cores too, and only TCP's own work is left to save. With eight seats, 77% of the samples are the programs' computing, 4% are the library, and 16% are the kernel's, nearly all
in two switches a request. 1.3 would need those last two parts to shrink by over a third. Three ways to make the hand-over cheaper gained nothing that we could measure:

| With 8 seats | Switch | Per CPU-second |
|---|---|---|
| A futex wake-up and a timed wait | | 1.18 |
| Yield to the peer once before sleeping, so that no wake-up is needed | `13=1` | 1.18 |
| Twice | `13=2` | 1.20 |
| No timer on the wait | `14=1` | 1.19 |

## Left open

- Two busy connections can draw the same core. The later pair then runs as it did before, and draws that core again at each try. With the cores drawn at random,
  six to eight connections still ran at 1.09 to 1.23 of TCP's rate. Drawing anew at each try gave 0.95 to 1.56, and would spoil a pool's even spread.
- Ends with different affinities pick different cores, and get no seat.
- Only a thread that sleeps for one socket takes a seat. PostgreSQL's backends wait by epoll, and do not.
