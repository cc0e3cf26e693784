# One rule for waiting

This supersedes [waiting.md](waiting.md), and "How often to ask the kernel" in [readiness.md](readiness.md).
[Two busy loops](busy-loops-in-step.md) amends its rule, and [seats](seats.md) solve what it left unsolved.

## The problem

Release 0.2.0 spun by yielding, under some twenty constants. Each had been added for one benchmark, and none could be tested alone.
Under a CPU quota that suited TCP, the spinning got Redis throttled. And about 40% of a mesh's time goes to waking and switching, even
with bare queues, so never spinning or yielding leaves the largest cost alone.

## How it was measured

Whole runs of one build differ by more than most of these changes are worth. So the designs took turns of 0.1 s on the same processes,
as in [alternatives/live-switches](alternatives/live-switches/README.md). A figure is the median ratio of events per CPU-second, on
Larkspur with 40 services, in a KVM guest with 8 cores of an AMD EPYC. Differences under 2% are noise.

## The rule

**A thread uses a shortcut only with CPU time that the shortcut has saved it.** It keeps one account for spinning and one for yielding.
A wait that ends with no sleep earns what the sleep would have cost, and every try pays for itself. A small allowance lets a thread
with no credit try again. `tests/waiting` checks the accounts with no clock or thread.

Spinning pauses and does not yield, so the kernel's figures show it and the thread can count it. That count is `spin_nanoseconds`.
It is worth 2% at Larkspur's peak and nothing at 40%. It stays for the quick exchange between two threads that each have a core.

## Yielding

Where threads queue for a core, a yield is the switch that a sleep would have made, and what arrives meanwhile needs no wake-up.

| Yields before a sleep | Peak | 75% | 40% |
|---|---|---|---|
| 0 | 1 | 1 | 1 |
| 1 | 1.10 | 1.01 | 1.005 |
| 2 | 1.11 | | |
| 3 or 4 | 1.10 | 0.98 | |
| 16 | 1.07 | | |

**Wrong guess:** that every busy thread should therefore yield and hold. With the services packed on a few cores at 40%, doing neither
was 8% better: a yield there mostly finds no news, and the sleep follows anyway. The account cut that loss to 3%, and at 75% turned a loss of 3% into a gain of 1%.

A yield to a batch job loses a whole time slice. One that takes 1.5 ms bars yields for a time that grows fourfold with each failure.

## Holding bells

A woken reader often takes its writer's core in the middle of the writer's turn. Ringing at the end of the turn avoids that. The
difficulty is the bound, because the writer may compute, block in a call that the guest does not see, or be stopped.

| Who keeps the bound | Verdict |
|---|---|
| Nobody | 4.58x TCP at peak. A writer that computes for a second delays its reader for a second |
| A timer in the writer | A system call for each turn, a signal that the program could see, and no help for a stopped process |
| The agent | It would have to poll every doorbell, and may be away |
| **The reader, which asks for "a bell soon" only when its own sleep has a timeout of 4 ms** | 4.45x, against 3.94x with no holding |

The timeout is not free. At 40% a bound of 1 ms cost 8%, because such a timer is the core's next and must be programmed. One of 4 ms
lies behind the tick, and 10 ms gained nothing more. A reader promises only while its yields are in credit, so a lone ping-pong, which
spins, and a lightly loaded loop are rung at once.

Holding and yielding need each other. With turns alternating at peak, two yields without holding gave 1.005 where both gave 1.11,
and dropping the holds alone gave 0.92. **Wrong guess:** holding was first measured on 0.2.0's sockets, where it gained nothing, and was nearly dropped.

## A shorter epoll_wait

`tests/instructions` counts a call that reports one ready ring, by single steps.

| Step | Instructions |
|---|---|
| 0.2.0 | 1,734 |
| Rebuilt, with [one reporter for each watch](watches-and-the-kernels-set.md) | 713 |
| Scan only the doorbell words that have sockets | 615 |
| Keep those words in one flat list | 527 |
| A short path for a watch that only reads | 489 |
| Prefetch the sockets and their records in two stages | 552 |
| A leaner entry, which is 77 of the rest | 526 |

The goal of 400 was missed, partly by choice: the prefetches cost 60 instructions and gain 5% at peak. A turn starts with cold caches,
so the usual wait's code was also gathered from 17 pages into about 5. That gain was not measured alone.

A second try went on from 529. The count is spread thin: 56 in the entry, 24 in dispatch, 81 in the wait itself, 69 to scan eight doorbells, about 150 to
list the marked socket, about 130 to report it, and 17 for the home.

| Design, each on top of the last | Instructions |
|---|---|
| Unroll the scan | 528 |
| Store the event by a routine of its own, with no general copy | 518 |
| Compile the scan, the listing and the report as one function | 502 |
| List each marked socket at once, with no batch and no prefetch | 446 |

Even all four miss 400, and the last would give up the 5% at peak. The other three save about 10 ns a call for a second copy of the code, so none was kept.

The count used to vary by 23 on a busy machine. A late turn during the warm-up left the thread reviewing its home for up to twenty waits, and only four were stepped.
The test now shows the program a counter that hardly moves for a hundred waits first.

| Also tried, at peak | Ratio |
|---|---|
| Leave the request for a bell standing after a wake-up, to save a store | 0.96 |
| Ask the kernel every 1 ms, not every 100 µs | 0.97 |

## As many busy connections as cores

Eight blocking connections on eight cores, with the server and the client in separate sessions, mostly run at 0.65 to 0.8x TCP, and
seven at 0.6x. Spinning
and homes make no difference, and in one session the figure is 1.1 to 1.2x. **This is not solved.**

TCP's wake-up tells the scheduler that the waker is about to sleep, so each pair of threads comes to share a core: about 100 interrupts
between cores in a second. A futex cannot say that. Its pairs stay apart, with 18,000 such interrupts and a quarter of the time idle.

So a thread that kept finding its peer on another core was made to take a reply over TCP. In a small model that worked.

| Requests a second, in thousands, from a scattered start | 6 pairs | 7 pairs | 8 pairs |
|---|---|---|---|
| Model, always by socket | 68 | 95 | 121 |
| Model, one reply in 8 by socket while apart | 47 | 56 | 88 to 128 |
| Model, one in 2 | 52 | 79 | 134 |
| TCP | 65 | 90 | 110 |
| Nearwire, one in 2 | | 45 | 50 to 83 |

In Nearwire it did not, even with 30% of requests on TCP, and why is not known. The code is in
[alternatives/shared-core](alternatives/shared-core/replies-over-tcp.patch), against commit `4345e92`.

**A fault that it found.** The first try gave 17,000 requests a second. The kernel delays its ACK for a reply to carry, the reply went by
ring, and Nagle's algorithm held the next message over TCP for 40 ms. Any connection that receives over TCP and sends by ring could
meet that. Such a reader now acknowledges at once.

## What is left

At 40%, with the services packed, waking and switching are still 39% of the time. The wait's own code takes twice the floor's samples,
12% against 6%. Ringing a bell by `shutdown` costs 3.5% more than an eventfd would, but an eventfd's other holder could make the writer block.

## Reference: waiting and flow control

These are the present rules in full. The manual has the common cases.

### Waiting

A writer flags its slot, and rings a bell only if the reader has said that it sleeps. A busy epoll set reads one cache line
for each of up to 32 channels. One that often sleeps leaves its requests for bells standing, and reads only the channels that have rung.
Both report sockets in the order in which their bytes arrived. After a long sleep, a set prefetches the lines that its turn will touch. A thread that waits for one socket
sleeps on its ring's futex, and one such sleeper watches the kernel for the others.
Threads that each poll one socket beside the same pipes sleep on their futexes too. One of them is in the kernel's `poll` on those pipes, and wakes the others, which then ask the kernel themselves.

A thread spins only with CPU time that spinning has saved it, and a microsecond for each event of a large batch.
A busy event loop puts off its bells until its next wait,
but only for readers that have promised to wake by themselves within 4 ms.

### Flow control

A writer whose ring is full yields to its reader for a moment, inside its call. Each byte on a ring pays for a nanosecond of that, up to 2 ms.
A thread that moves over half a GB a second on one channel sleeps instead, for 4 ms at most, and its reader wakes it.
An epoll loop stops waiting once its turn has lasted 0.1 s, so that it gets `EAGAIN` and serves its other clients.
Then it recalls the ring and spills, so a socket takes all that TCP's would, and only the kernel ever refuses a write.
A stream whose reader is much slower stays on TCP until the reader has caught up. The agent grows a busy pool within the
host's budget, and no writer waits for that.

Ring bytes pass the kernel's socket by. So a read or write on rings does its *upkeep* if none has for 4 ms. It asks the
kernel for errors, and whether the descriptor still names the socket, unless an epoll set has just done so. It also grows the send buffer with the ring's bursts.
Bytes that stand still in a ring are recalled, so the kernel's own timers judge a stalled reader.
