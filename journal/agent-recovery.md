# The agent's death, and the cost of a seal

The first section is superseded by [agent-restarts.md](agent-restarts.md), and the last by [blocking-calls.md](blocking-calls.md).

## The problem

The agent can be killed between any two instructions, and its state folder may be empty or old. Its successor
must not confirm a departure while any ring of that VM is open, or any sleeper unwoken.

## Seal everything, adopt nothing

A successor could adopt the channels it finds. It would have to rebuild slots, grants and sessions from memory
that guests can write, and tell every half-finished step from a lie. That was not built. It seals all it finds in
`/proc/PID/maps` and hangs up, and the guests offer again. Every step can be repeated, and an upgrade is the same
thing done politely.

With 11,000 to 12,000 connections under Larkspur, a new worker answered 160 to 377 ms after the kill (10 kills, on busy cores).

The list of VMs cannot be found that way. The worker sends each version of it to the supervisor as well as to disk,
and the newer copy is believed.

## What went wrong

**Recovery passed every test and failed under load.** The tests had one connection. With Larkspur, the agent sat at
two cores with up to 2,100 channels where 144 were needed, and in the first run nine tenths of the connections stayed
on TCP. There were three causes:

1. A guest connects to the new listener before the sweep reaches it, is told to hang up, and connects again. When
   the agent reached the end of the first session it set "hung up" in the mailbox, which both sessions share. That
   ended the second, and so on. It now leaves the mailbox alone if the guest closed first.
2. The dead sessions' queued offers were still paired, each pair of sessions with a channel of its own.
3. A burst of offers filled the guest's socket. By reading the code, the next `Mapped` then did not fit and the guest
   ended its session. Offers now leave a quarter of the buffer free.

With the first two fixed, there were 144 channels at the first look after each of four kills.

**Waking only the flagged sleepers lost a wake-up.** The model showed a writer frozen between clearing the futex
word and waking. The agent now wakes every ring, which costs about 1.1 ms for 600 connections.

**Sweeping every VM that arrives** was meant to cover an orchestrator that says `arrive` for a VM which a
forgetful agent has had all along. It ran after the answer, and was expected to be free. It lists every process on
the machine, and the lab measured 5 to 10 ms inside each pause. Only a namespace older than the worker is swept now.

## The departure's share of the pause

Sealing 600 connections in 39 channels took 5 to 9 ms at first. A profile gave 1.1 ms to `munmap`, 1.1 ms to futexes,
0.4 ms to starting the thread that closes the guests' sockets, and 0.4 ms to saving the list. The thread now starts
after the answer. Under load, the guests that the seal wakes also took the CPU from it, although the agent has a
niceness of -10. It now runs that one handler under `SCHED_FIFO`.

| 40 departures under Larkspur, load average 60 to 70 on 32 cores | Median | Worst |
|---|---|---|
| Niceness -10 | 4.7 ms | 12.6 ms |
| `SCHED_FIFO` | 2.6 ms | 4.9 ms |

A VM with unread bytes on all 600 connections takes 7 to 12 ms, as each socket is borrowed to set its linger.
`build/tests/bin/agent_measure` times the seal and the pairing without Larkspur.

## Descriptors from guests

Closing a socket can wait for as long as its `SO_LINGER` says, and a guest can send the agent any socket. So
the descriptors that guests send are closed on a thread of that VM's own, and count against the VM until they are.
