# Comparing with the kernel

## The problem

Earlier systems of this kind were dropped for compatibility. A list of expected behaviours only holds what its
author thought of, and a test of a connection that quietly stayed on TCP proves nothing.

## How the comparison works

**Cases.** One body runs on the kernel, then under Nearwire in five states. It was written and made to pass on
the kernel before the guest first ran. A run's first write brings its state about: it goes on the ring, is cut in
two by a migration, or follows enough filler to spill. The run reads its own mailbox to check that the ring
carried it. Every check is also a step, and the migrating state runs the body once for each step with a real
migration just before it. Each run is a process of its own, so a case may chroot, install a filter or die.

Both ends are in one process, so that a body reads like ordinary socket code. The price is that they migrate
together, and still share one copy of their channel afterwards.

**Sequences** cover what that leaves out. A driver makes each random step on two connections between the same
two VMs, one plain and one under Nearwire, and compares result, errno, bytes and SIGPIPEs. There is no model of
TCP to get wrong. Each end is its own process, either VM may move, and either process may be killed. RapidCheck
shrank every repeatable failure to eight steps or fewer.

**CPython's suites** are the check that nobody here wrote.

## The kernel is not a function

Most of the work on the driver went into giving each step one right answer.

| What varied on plain TCP | What failed | What works |
|---|---|---|
| How much a large write takes | | Buffers forced to 16 MiB, and one packet by `sendfile` or `splice` to a peer that may reset |
| The delayed ACK of a FIN raises an epoll edge | `TCP_QUICKACK` after each step: it sends nothing while the FIN is unread | A route with `quickack 1` |
| A packet has not always arrived when its write returns | Waiting for `SIOCOUTQNSD`: 3 sequences in 50,000 differed and never again. In a later one that was caught, plain TCP was the late side | Waiting for the ACK |
| A freeze cuts short `MSG_WAITALL`, `recvmmsg` and a blocking write that have part of their bytes | Several cases failed on the kernel once migrations were added, and a helper program exited on a short write. That looked like a hang in hand-back | No step inside such a call |

An end that is gone cannot wait for its last packet. So after a close, a reset or a death
the driver polls both paths alike for up to 2 s, until they agree. Every answer on the way must be the mask from before or the
final one. That such news comes at once is left to the cases.

Release 0.3.0 also waited after a write to a reader that had shut down and died, and ended a standing child before such a death. Both hid
faults of the product, and both have gone.

Three kinds of step have no one right answer at each call, so the driver compares only what must agree.

| Step | What is compared |
|---|---|
| A send through a 64 KiB buffer, in as many short writes as it takes | The total, and later the bytes. The edges for room are dropped |
| A blocking read, peek or poll that races the peer's send, or sleeps through a migration | Its result |
| A long send to a peer that resets | That both paths sent something, if the kernel's shows the reset |

Up to 8 MiB may be unread. With buffers forced to 64 MiB a sequence differed, and the kernel was the cause: a socket in `TIME_WAIT` then announces
a window of 0, which a hand-back's probe picks up as a keepalive does.

## What each found

The guest's first version passed all but 6 of about 185 cases on rings.

| Found by | Fault | Fix |
|---|---|---|
| Case | A read ran past an urgent mark that followed ring bytes | Ask `SIOCATMARK` before going on into the kernel's queue |
| Case | With no free descriptor, a hand-back reset the connection | A short-lived child makes room in its own table |
| Case | A socket named in `posix_spawn`'s file actions never returned to rings | Remember the number, and hand back at the spawn |
| Case | liburing makes its own system calls, so the stream came out in the wrong order | The search for `syscall` instructions keeps such a program on TCP |
| Case, about 1 run in 80 | After a hand-back, a writer asleep in `poll` never woke, with an empty send queue | The kernel announces room only after a poll has found none, so the agent polls last |
| Case, a few runs in 1,000 | `poll` showed half of a reset's mask | The peer's wake-up came just before its reset. Take the socket's lock and ask again |
| Case under load | A child's exec reset a healthy connection, because a thread was asleep in `send` | With a slot, sends wait in `poll`. A ring stays unarmed while an older send sleeps |
| CPython | `sendfile` to a peer that closes raised no error: the ring took the whole file despite a small `SO_SNDBUF` | A send buffer that the program sized caps the ring |
| Sequence | Setting `SO_RCVLOWAT` to 1 repeats an edge | So does the guest |
| Sequence | A peer that shut down and then died on unread bytes gave `ECONNRESET`, not EOF and `EPIPE` | Keep the kernel's socket once its FIN is here |
| Sequence | After a peer's death, setting an option dropped its last bytes | Keep them when there is nothing to hand back to |
| Sequence | A short `MSG_WAITALL` took a pending reset from the kernel, and an empty `recv` then missed it | Leave the error there |
| Reading the code | Another library's fork handler ran under the guest's lock, and deadlocked on `close` | Intercept `__register_atfork`, so that the guest's handlers are always first |
| Timing start-up | A constructor zeroed 900 KiB in every process: 389 page faults against 149, and 1.1 ms on a loaded machine | `constinit`: 159 faults, and 0.25 ms under the same load |

Generated sequences found what no one would write by hand, and none of the races. Those needed a case repeated
hundreds of times on a busy machine.

## Differences that release 0.1.0 left

Six had cases that had to pass on the kernel and fail on rings, so that the list in the docs could not go stale.

A series meant to be 100,000 sequences ran 93,217 at commit 4fcdcac, with a load average near 100 on 32 cores; a
shard stops at its first difference. Eight differed. Five could not be repeated, and all five had a process die
before its agent had caught up. In three of those the writer had left its slot and told the agent of the unread
bytes, the reader died before the agent set its linger, and the writer saw a close where TCP gives a reset. The
writer now waits for the agent, within a ration, at a round trip for each such socket in every fork. The driver let
the agents catch up before and after a death.

The one that took most thought is a bad buffer in a thread that blocks `SIGSEGV`. The guest learns of bad memory
from that signal. Unblocking it around each call would add two system calls to every call in such threads, which
are common. Keeping it unblocked and pretending otherwise goes wrong when a handler returns or jumps, and would
then break correct programs for the sake of ones that pass wild pointers. Neither was built.

A second series of 100,000, in seven labs, had four differences; each ends its shard, so somewhat fewer were run. All came after a
death on unread bytes, where the guest holds the error itself. A fork copied that error, so both holders reported it, and a
`sendfile` of no bytes took it. The error now moves to shared memory at a fork. A third series, of 100,128, had none.

## Removing the exceptions

That third series proved less than it seemed to. The driver skipped a second urgent byte, urgent data to a peer that might reset,
and passing a socket after a death or beside urgent data. It forgave one extra edge after a low-water mark or a death, and it
waited for the agents before and after each death. All of that is gone, and the six cases are in the ordinary suite. The fixes are
in [lost-bytes.md](lost-bytes.md) and [signals.md](signals.md).

The steps concerned are rare, so that most of a sequence is spent on rings, and they seldom met. A second mix makes them twelve
times as likely. It found two faults that 27,000 sequences of the first mix had not. One was an extra edge. The other was a
`MSG_WAITALL` that ran past an urgent mark: the guest took an unsealed ring for proof that its peer had sent no urgent data, but an
offer made before that data can be paired after it. A later series of the first mix found a third, twice in 25,000: a receive of no
bytes missed an error that the guest held.

With those fixed, two series of 100,128 with fresh seeds had no difference, at 6b7f14c and at 74da747. The second had 45,667
migrations, and 44% of its sends were on rings. Nor had 30,000 of the second mix at 74da747.

The worst faults of this work were races that no sequence can show: two false ends of stream, and a lost wake-up. They are in
[lost-bytes.md](lost-bytes.md).

## A margin for CI

CI draws fresh sequences on every run, so a difference that one clean series of 100,000 misses can still fail it. The repeat at 251bf0d
had one, an extra edge ([echoes.md](echoes.md)). Running more is a slow way to find such things: the old code then passed another 100,128.

So a third mix, `focused`, gives each sequence only sends, waits and a random quarter of the other kinds of step, all about as likely. Two
watch modes were added to every mix with it, edges for `EPOLLIN` alone and for `EPOLLOUT` alone. In its first two minutes it found a missing
edge at `shutdown`, three times. No earlier series could have, since every edge watch had asked for `EPOLLOUT` too.

Every series, each with fresh seeds, on 32 cores with a load average of 30 to 160:

| Code | `traffic` | `endings` | `focused` | Differences |
|---|---|---|---|---|
| bcee538, before any fix | 42,912 | 57,216 | | None |
| a1c34e3 | 85,824 | 114,432 | | None |
| a040732 with the new mix | | | 30,048, less what three shards left | **3**, the edge at `shutdown` |
| The same with that fixed | | | 100,128 | None |
| b43c163 with the new watch modes | 85,824 | 114,432 | | None |
| 28a4b47, three labs on two cores | 8,016 | 8,016 | 6,012 | None |
| 28e2b9e, the driver without its wait after a silent death | | 28,608 | 28,608 | None |
| 23d6aa2 | 85,824 | 85,824 | 128,736 | None |
| 3f04d92 | | | 200,256 | None |
| e7909e8 | 200,064 | 200,064 | | None |
| 7fb932e | | | 200,064 | None |
| f4fced7, beside the test suite | | 100,096 | | None |

Repeating the cases under the same load found more than the sequences did: two races in the product
([lost-bytes.md](lost-bytes.md), [echoes.md](echoes.md)), and a case that was wrong. It bound a port that `connect` had picked, which may also be an
older connection's. On plain TCP that failed 142 times in 20,000 beside 100 sockets in `TIME_WAIT`.

Release 0.3.0 then gave CI a fixed seed. With the stricter steps above, 210,000 fresh sequences on four builds of 0.4.0 had no difference: a third
of each mix, on three busy cores, with 90,105 migrations, 16,550 short writes and 13,373 sleeps. So CI draws fresh ones again, and prints the seed.

## Reference: differences from the kernel

These are the present rules in full. The manual has the common cases.

### Results

| Situation | What happens |
|---|---|
| A socket changes hands, and its peer has died with bytes unread in the ring | The next holder reads them, but `getpeername` fails. It reads `ECONNRESET` in their place if the VM cannot dial its own address, or if they exceed about `net.core.rmem_max` |
| A process is killed while its connection is on a ring, and its forked child then uses that connection | The call waits while the agent is frozen. The connection is reset if the host has no agent for 2 s, or the child has moved the socket to another descriptor |
| A program outside Nearwire takes a socket with `pidfd_getfd` | Under the backstop it gets `EBUSY` while the socket has rings. Without it, it sees only the kernel's queue |
| A read or write that goes round the library is io_uring's or a 32-bit one, or its thread blocks both `SIGBUS` and signal 33, which libc does not allow | Under the backstop it gets `ECONNRESET` |
| The holder stays stopped inside a write during another process's `pidfd_getfd` | The call gives `EBUSY` after 5 s |
| A reset meets a long write on a socket that a program outside Nearwire holds too | Rarely that program reads `EMSGSIZE` in place of `ECONNRESET`. It can also read an end of file before the writer has been told, where on TCP it does so only afterwards |
| One epoll wait reports a connection's end of file and another's later ring bytes | The bytes come first |
| A holder outside Nearwire calls `getsockname` after the peer died on unread ring bytes | It gets the wildcard or loopback address |
| A peer is killed on unread ring bytes while its own bytes wait for room | With the agent away, the reset comes only once those bytes are read |
| It is killed on them while the socket's epoll watch asks for no events | With the agent away, `epoll_wait` reports it up to a second late. A wait from outside the set hears nothing until the socket's next call |
| A passing ICMP error meets a read with `MSG_WAITALL` that has some bytes, on a socket with `IP_RECVERR` and `SO_ZEROCOPY` | The read goes on, and the next call gets the error |
| A peer that has forked since it made the connection is killed | With the agent away or slow, a read gives `ECONNRESET` in place of the end of file |
| A write follows the FIN of a killed peer within 8 ms | A read can give `ECONNRESET` in place of the end of file |
| `ss -K` ends a connection in a VM that has ever lost one to a crash | `ECONNRESET` in place of `ECONNABORTED` |
| A thread closes a descriptor while another is stopped in a call on it | The next file may get another number. `dup2` waits, and gives `EBUSY` after about 20 s. The close of a locked listener waits up to 5 s |
| It closes one under a call, and the process has no descriptor to spare | The call returns short, or gives `EBADF` |
| A program closes a pipe that several threads are polling, and nothing has been written to it | Their polls may give `POLLNVAL` sooner |
| The process first runs out of descriptors while threads block in `accept` | A connection can give `EMFILE` if another thread makes a descriptor at that very moment |
| A thread gets a descriptor from a blocking `accept` | It may not get the lowest free number, unless that is 0, 1 or 2 |
| A handled signal comes repeatedly while `exec` readies the program's sockets | Its handler runs for the first. The rest are dropped if the `exec` succeeds |
| A handler and a signalfd both take a real-time signal that is sent to one thread | The signalfd may see a value out of order, or again |

### Timing and amounts

- Ring bytes count as received by the peer, so `SIOCOUTQ` leaves them out until they are [recalled](recall.md#reference-the-recall-and-changing-hands).
- A send buffer grows with the bursts that go through its ring, so its size differs from TCP's.
- `TCP_USER_TIMEOUT` starts when unread ring bytes are recalled, which the agent does once they have stood still for one to two seconds.
- While the agent is away, a socket's next holder gets the bytes that were unread in its ring only at their writer's next call.
- A writer that has left its rings keeps the send buffer that they grew. It then waits for a third of that to drain, as TCP does after a fast transfer.
- A BPF socket map that takes a socket which is on rings gets its bytes from the socket's next use of TCP, within 64 ms on a busy socket, and at its first call after a second on a quiet one. If the map sends bytes by that socket before then, the connection is reset. So it is if the socket's ring must be recalled through the map's program for sends.
- A timeout that is under way when CRIU restores its program on another machine may start afresh.
- Nagle's algorithm, `TCP_CORK` and `MSG_MORE` hold nothing back on rings.
- Ring bytes can overtake another connection's bytes on TCP.
- A message between two busy epoll loops can be delayed, usually by under 100 µs and never by over 4 ms. Their other
  descriptors are reported up to 100 µs late. A blocked call hears of a reset within 4 ms, and any other within 8 ms.
- An event loop that writes until `EAGAIN` to a reader of several GB a second can keep its other clients waiting for 0.1 s at a time. Limit the bytes for each turn.
- A `close` or `dup2` waits while a `vfork` child readies that socket for `exec`.
- A peer's death on unread bytes can raise one extra edge-triggered event. So can a recall, if the process has several threads, or the socket has been shared or has just used TCP.
- epoll reports ring bytes and their connections' ends in the order of their arrival. Events of other descriptors, and of connections on TCP, keep their own order but not their place among those.

### What tools can notice

- `ss` and `strace` see nothing of ring bytes. `TCP_INFO` counts them.
- `/proc` shows Nearwire's descriptors, its locks on sockets, and the affinity of a thread at [home](one-rule-for-placement.md#reference-the-rules-of-homes).
  If an operator sets that same affinity, it ends with the home. If the agent is killed, or gets `SIGTERM` while its programs use over a fifth of their cores, and none follows, a program that stops using sockets within a second
  keeps its home until it starts a thread or a child. `SIGINT` ends every home.
- Nearwire's signal handlers run before the program's, and also catch `SIGSEGV` and `SIGBUS`.
- `vm depart` and a checkpoint wake a process that sleeps through them, for a moment and with signal 33. Its call goes on with the rest of its timeout.
  Without `--images`, `depart` leaves a thread asleep if its call would show the interruption, as a blocked write, `MSG_WAITALL` or `SO_RCVTIMEO` would.
  CRIU refuses a process that still holds shared memory, such as one that is stopped, frozen or traced, or whose agent is away.
