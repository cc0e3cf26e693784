# Short connections with claims

## The problem

With [claims](birth.md), connections of 1 to 20 requests between blocking threads gained 0.6 over TCP, with six times its p99, and connections of one request 0.82.
Before claims such connections stayed on TCP, at about 0.95 and 0.92. Issue 56 asks for 1.2 and 0.98.

A gain is requests per CPU-second over TCP's. Each figure is one round of `nearwire bench` in four to eight alternating turns, on eight cores of a machine whose other 24 were overloaded.
The same build gave 0.80 to 0.90 in four such rounds, so only the figures of one row or table can be compared closely.

## The least that a connection needs

`bench short` has 10.5 requests a connection. On TCP that takes about 400 µs of CPU time: 95 to open and close, and 30 for each request. A socket map needs 19 for a request.
On rings the first exchange still goes by TCP, and each later one needs two switches and at most four futex calls, which take about 13 µs on one core.
A claim needs 14 calls of the two ends together: three tickets, a look, and at each end a mark, a look for takers, the mark's removal, and the reset on close and back. That is about 35 µs with the programs.
So the roofline is about 285 µs, or a gain of 1.4.

| For one connection, by `perf stat` | TCP | Rings, after the first three changes below |
|---|---|---|
| System calls | 51 | 92 |
| Reads and writes in the kernel | 43 | 4.8 |
| `futex` and `sched_yield` | 0 | 26 and 8.4 |
| `getsockopt`, `setsockopt`, `fcntl`, `recvmsg` and `poll` | 1 | 41 |
| Wake-ups | 14.7 | 14.8 |
| Moves of a thread to another core | 0.84 | 2.2 |

## What each change gained

These are the preforking server's figures, in one round.

| Change | Gain | p99 over TCP's | Switches a request |
|---|---|---|---|
| None | 0.56 | 6.2 | 4.8 |
| A close with empty rings makes its calls outside `process_lock`, rings no bell, and wakes a futex only after the FIN | 0.81 | 1.8 | 3.4 |
| A socket enters the ear only for a long sleep or after 32 reads. The ticket stands for its first upkeep. One `TCP_INFO` shows that all is acknowledged | 0.85 | 1.7 | 3.4 |
| Only a dialler that signs gets a ticket, which changes nothing here | 0.80 | 1.8 | 3.3 |
| The recall with levels, on TCP | 0.96 | 1.06 | 2.9 |
| A socket map | 1.35 | 1.0 | 2.7 |

The first change removed a convoy. The kernel's close and the peer's wake-up ran under the lock, and each could cost its holder the core.

## Why blocking threads still lose

TCP tells the scheduler that its writer is about to sleep, so the reader mostly wakes on the same core. A futex cannot say that. Its reader goes to an idle core, which costs an interrupt and
the exit from idling. So a request takes about 25 µs on rings, and the claim about 85. [A seat](seats.md) cures that for a lasting connection, but needs some milliseconds to prove itself.
We built two other cures, and kept [their patches](alternatives/short-connections).

| Attempt | Gain | Without it, in that round | p99 over TCP's |
|---|---|---|---|
| Yield six times in place of two | 0.92 | 0.90 | 1.6 |
| Also go on through empty yields for 20 µs, whatever the account says | 0.92 | 0.90 | 1.6 |
| The same with no spinning | 0.82 | 0.90 | 1.8 |
| Yield 30 times, or for 60 µs | 0.93 | 0.90 | 1.6 |
| Each end keeps to the core on which TCP's first exchange has left it | 0.68 | 0.81 | 1.9 |
| The same with six yields and no spinning | 0.77 | 0.81 | 1.8 |

Our guess was that more yields would keep a pair on one core. They replaced sleeps by switches that cost nearly as much.

Event loops have no such loss. These are `bench scales --only lifetime`, with every connection signed.

| Requests | Claims | Levels | Socket map |
|---|---|---|---|
| 1 to 10 | 0.91 | 0.95 | 1.25 |
| 1 to 30 | 1.63 | 0.80 | 1.65 |
| 1 to 100 | 3.3 | 1.5 | 2.0 |
| 1 to 300 | 5.3 | 3.2 | 2.3 |

## The decision

**The dialler decides, by signing or not.** The handshake's program makes storage and an entry only for a dialler that has signed, and for its acceptor. That was 5% of a connection of one request,
and every other connection in the cgroup paid it too. The listener's own rule is gone, since an acceptor with no ticket has nothing to claim.

A process keeps one sum of how far its connections have fallen short of paying for a claim, and signs none while that is high. A claim pays from about 7 requests in an event loop, and from about 20
in a blocking thread. Only a connection that closes within a second adds to the sum, so pools that expire always sign. A lasting connection without a ticket is offered to the agent.

**A process has one level.** Each brief connection that troubles the agent in vain doubles the calls that the next one needs for an offer or a channel. The level is forgotten after 10 s.
Without it, a server that is passed its connections gained 0.82 against 0.94.

**A busy server's children wait.** While a server forks over 50 times a second, a child that inherits its connection calls the agent only after 1,024 calls, as a program that is given one does.
At a lower rate it waits for 64 calls, from the 33rd child on. A child inherits both figures, so this needs neither the shared page nor the trials of the levels. Our first rule asked for 1,024 calls at any rate, and kept a third of the calls of PostgreSQL's later backends on TCP.

| Rejected | Why |
|---|---|
| A run of brief connections in place of the sum | Connections of 1 to 10 requests lose, and never make a run |
| Judge a claim by the sleeps that it met | It would be exact, but a connection without a ticket meets none, and a busy machine would change the verdict |
| A ticket for each proof that TCP is empty | With the programs attached, a ticket costs as much as two or three of the calls that it replaces, and guests under QEMU still need those |
| The holders' counts in the ticket | Guests under QEMU still need the agent's count, so it would delete nothing |

## Where it stands

All of these now stay on TCP. "Levels" is the recall without claims, in the same round. "At first" is from earlier rounds.

| Server | At first | Now | Levels | p99 over TCP's, now and with levels |
|---|---|---|---|---|
| 1 to 20 requests, preforked | 0.52 to 0.56 | 0.90 | 0.94 | 1.13, 1.11 |
| The same, forking for each | | 0.79 | 0.80 | 1.35, 1.36 |
| The same, passing descriptors | | 0.91 | 0.95 | 1.21, 1.21 |
| The same, with an `exec` for each | | 0.62 | 0.62 | 1.62, 1.67 |
| One request, nginx | | 0.95 | 0.96 | 1.14, 0.99 |
| One request, preforked | 0.80 | 0.92 | 0.96 | 1.24, 1.15 |

Two other rounds of the last row gave 0.87 against 0.92, and 0.97 against 0.93. So claims are probably still up to 4% behind, and the goal of 0.98 is missed.
In a profile of that row the two programs' hooks are 1.3% of the samples, though no socket is signed. We have not found the rest.
The forking server's child makes 28 system calls either way, and 30 page faults against 29.

## What it costs

- A process that makes both many brief connections and a few lasting ones has the agent pair the lasting ones.
- A server that forks less often pays for a channel for each child that makes 64 calls, however soon that child then ends.
- A local dialler that has not signed no longer spoils a forged entry with its numbers. It is as a remote one always was.
- The goal of 1.2 is met only by event loops, from a mean somewhere between 5 requests and 15. Blocking threads stay on TCP below 20, which is an estimate from the costs above.

## A hang of `migration.full_rings`

Its ends send single bytes in step, and [tiny segments](bugs/tiny_segments_fill_send_buffer.md) explain the hang that was traced. With that fix, 1,500 claimed connections of 400 such steps had no refusal
and no step over 35 ms, and the test passed three times in a row. The second hang was never traced.
