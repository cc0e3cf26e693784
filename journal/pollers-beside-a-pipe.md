# Threads that poll a socket beside a pipe

## The problem

Only 15 threads of a process could sleep in `poll` on a ring socket and another descriptor, as [Thrift's servers do](sleeping-without-descriptors.md).
The rest left their rings, so `thread-mesh` and socialNetwork were slower than on TCP. `ss` blamed "little traffic".

## Options

The other descriptor is the socket's *companion*. A thread can sleep on its ring's futex only if something else watches that.

| Option | Verdict |
|---|---|
| More lanes | 255 lanes gained 1.7 with 64 threads, and 0.03 to 0.66 with 512 |
| A bell for each connection | Not built. It doubles the descriptors at both ends, and the 255 lanes show that it would gain little more than a futex |
| Arm each companion one-shot in the process's epoll set for sleepers | [A prototype](alternatives/blocking-threads/companions-in-the-ear.patch) gained 1.3 to 1.6. But an epoll set does not hold a file. So a write that is followed at once by the last close is lost, and that is an ordinary way to stop a server |
| One lookout polls everybody's companions | Not built. It must be woken whenever a thread with its own pipe comes or goes, or it keeps closed files open |
| **Threads with the same companions form a company, and one of them polls for all** | Built |

## Why it is right

- A company with members always has a lookout, which is in the kernel's own `poll` on the companions or on its way there. `poll` reports a level, so a write during a hand-over is seen, and so is a close.
- The lookout only ends the others' sleep. Each thread then asks the kernel itself, so no answer about a companion is the guest's.
- A number can pass to a new pipe while the lookout still sleeps on the old one. So a thread joins by device and inode, which costs an `fstat` for each sleep: 0.9% of `thread-mesh`.
- A thread that cannot join, or a lookout with no bells, sleeps as it did before.

One thing differs from TCP. If a companion is closed with no write while threads poll it, the kernel lets them sleep until something else wakes them. Here the next hand-over does, and they get `POLLNVAL` then. `select(2)` calls the result of such a close unspecified.

**What it leaves out.** All eventfds share one inode, and a signalfd is ready for one thread alone. Those, pipes that only one thread polls, and waits with a signal mask keep the limit of 15. `ss` now calls that `many_pollers`.

## Details that mattered

- **Waking everybody.** The prototype's lookout woke 512 threads in turn under a lock, and the last heard after 16 to 29 ms. Now each woken thread helps to wake the rest.
- **The successor** is the newest sleeper where connections take turns, and the oldest where a pool reuses the same few. This is reasoned, and was not measured by itself.
- **Wrong guess:** that the first four threads would do better with a lane each, since a small company hands over often. With 8 threads that gained 2.9 (2.7–3.5) against 2.6 (2.2–3.1).
  But their bells took 2.4 more points of `thread-mesh`'s profile and spared only 1.8 of futexes, and each lane is a channel. Only the first thread has a lane now, since it cannot know that its pipe is shared.

## Figures

The server has Thrift's calls and no work, and the client's threads borrow connections in turn. A gain is requests per CPU-second over TCP's, with the agent counted.
Each is the median of seven alternating turns of 0.25 s, on 4 cores of a shared KVM guest. "Before" is from another run, of five turns.

| Connections, load | Before | Now | p99 µs: TCP, now | Last thread hears the pipe, ms: TCP, now |
|---|---|---|---|---|
| 8, peak | 3.0 (2.0–5.2) | 3.4 (2.2–3.6) | 153, 119 | 0.11, 0.16 |
| 64, peak | 1.00 (0.96–1.03) | 1.50 (1.24–2.08) | 490, 414 | 0.35, 0.35 |
| 64, 3,600 a second | 0.91 (0.76–0.96) | 1.24 (0.75–1.75) | 263, 275 | 0.56, 0.93 |
| 512, peak | 0.85 (0.84–0.89) | 1.50 (1.30–2.10) | 623, 627 | 2.3, 2.8 |
| 512, 3,600 a second | 0.88 (0.63–1.04) | 1.26 (1.10–1.46) | 299, 285 | 3.2, 2.5 |

The last column has one sample for each path. Three runs beside compilers of low priority gave 1.26 to 1.41 for the second row, 1.01 to 1.10 for the third, and 1.33 to 1.42 for the fourth. One gave 0.96 for the fifth.
So the goal of 1.4 with 512 is met at peak on quiet cores, and that of 1.7 with 64 is not. [What is left](cost-of-a-blocking-thread.md) is mostly the kernel's wake-up and switch.

## A closed pipe's number

One run of the test that writes to the pipe and closes it left 125 of 128 threads asleep, with their lookout in the kernel's `poll`. A woken `poll` looks its
descriptors up again by number. The guest's own new descriptors take the lowest free number for a moment, so the lookout can meet an epoll set there in place of `POLLNVAL`, and
sleep again. Holding the guest at that moment with strace gives the same hang every time.

Now the guest wakes the lookouts after each such moment. A copy of the pipe for the lookout would cost two calls whenever a company forms, and a timer would wake an idle process.
A thread that polls a closed number by itself can still meet the guest's file. That is known only from reading, and strands no other thread.
