# Rousing a sleeper unnoticed, and other mends to moves

## Calls

[Moving by CRIU](moving-by-criu.md) made every `vm depart` interrupt sleeping threads. A blocked write of 1 MiB then returned 219,264, and `MSG_WAITALL` returned 1 of 2.
A signal that came meanwhile did not end `pause`. By design, timeouts began afresh.

| Option | Verdict |
|---|---|
| Rouse only with `--images` | A plain departure must leave a sleeper fit to dump |
| Finish the call as after an eviction | That sleeps in the kernel alone, and rings may come back |
| Look at the call first, and resume it exactly | Chosen |

The kernel keeps a sleep's deadline for `restart_syscall`, and `rt_sigreturn` drops it. So the handler loads the registers itself. Epoll has no such record, but the entry notes when a wait began.
A thread in any call that would show the cut is left alone, except before a dump. Two gaps remain, and neither has been shown. A thread may enter a write between the look and the stop.
An agent that is killed just after the stop leaves epoll an EINTR.

Through 29 departures, waits of 1.5 s in Go, the JVM, epoll, poll and `usleep` took 1.52 s at most, also beside `setuid` and under strace.

## 110 departures at once

We blamed the polling for CRIU, but most of the cost was one search of all processes for each departure. A search now serves for 250 ms. These are single runs on two cores of a busy machine.

| | Seconds | The agent's CPU seconds |
|---|---|---|
| No rousing | 0.53, 0.65 | 0.14, 0.21 |
| A search each | 1.43 | 1.51 |
| Shared searches | 0.79 | 0.45 |

## A crash during the partner's move

A restored socket does not say when it last heard its peer, so none counted as older than a death. An idle one had no error after 12 s. It is now dated by its VM's departure,
and the error came 0.08 to 1.16 s after the restore. To date it to the far past would reset healthy connections to a peer that once restarted and is now moving too.

One run of `lab chaos --criu`, with 192 moves, then reported each crash within 0.21 s, and had no wrong byte. It broke four other rules. A restore failed since a thread's id was taken,
and both hangs were in that VM. At least two dumps failed since CRIU read more from a queue than it expected (401 for 386). The agents had two more descriptors at the end. Those are not traced.

## A new container at an awaited address

Its early fence dropped resets for 60 s. Registration by anything but the CNI plugin now lifts it. A test of that saw the partner's error within seconds on Linux 7.3.
Under emulation the fence went, but no error came within 120 s. We do not know why, and that test is not in the suite.
