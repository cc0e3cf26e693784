# What forks and many threads cost

## Many threads

**The problem.** A `close` read every thread's note, to find direct calls on that number which must not touch its next socket. The list of notes never shrinks.
So a process that had once had 4,000 threads paid 9 µs more for each socket, for good.

| Option | Verdict |
|---|---|
| Skip the records of threads that have ended | Not built. It does nothing for a server whose 4,000 threads live |
| Have each direct call note a count of closes | Not built. It adds two instructions to every call on TCP |
| Believe a call's end only if the number's present socket has ended too | Not built. An old call could still take a new socket's error |
| **One sweep for many closes** | Chosen. Until the sweep, new sockets take the slow path, so a direct call on their number is surely an old one. Each close, new socket or such slow call pays for eight records. Up to 80 records, nothing has changed |

A loop of `socket` and `close`, as the best of five batches of 10,000, in three alternating runs on eight cores of a busy machine. The times are in microseconds.

| | One other thread | Beside 4,000 idle ones | After they have ended |
|---|---|---|---|
| Before | 6.4 to 7.6 | 15.5 to 15.8 | 15.3 to 17.2 |
| After | 6.5 to 8.6 | 6.8 to 8.2 | 6.9 to 8.6 |

Plain TCP took 5.4 to 6.4 in each column, in three earlier runs.

**A wrong guess.** We also expected the search for a free record to slow the start of a thread. It took about 75 µs in each column, as on plain TCP, so we left it.

**What is left.** A socket that takes a slot still reads all notes three times.

## Frequent forks

**The problem.** In release 0.5.0 each fork ended every ring. Two spawns a second took a Node server with 10,000 connections to a third of TCP's rate. The aim is that no rate of forks takes it below 0.95.

[The recall](recall.md) leaves the rings alone at a fork. We measured an echo server in Node with 10,000 connections and 256 requests in flight, which spawns `/bin/true`.
Each figure is of 3 s, on eight cores of a busy machine. The first two rows are single runs, and the last has three that alternated.

| Spawns | Plain TCP, requests a second | Nearwire | Ratio |
|---|---|---|---|
| 2 a second | 42,000 | 123,100 | 2.9 |
| 20 a second | 28,100 | 55,500 | 2.0 |
| One in each turn of its loop | 14,600 to 15,600 | 7,900 to 9,300 | **0.54 to 0.62** |

**So the aim is missed** for a server that does little but spawn. A spawn holds the loop for 26 ms, against 8 on TCP. By those figures the two rates meet near 30 spawns a second.

| Part of the extra 18 ms, by one profile | ms |
|---|---|
| The child writes to every socket, and so copies each of their pages | 5.5 |
| The kernel's close at `exec` looks through each socket's marks | 4.5 |
| `exec` asks of each socket whether it survives | 2.6 |
| The rest, with the larger address space and the loader's second `exec` | 5 |

A turn of the loop costs about 6 ms less on rings, so a spawn must come down to about 14 ms. That needs the first three parts all gone.

| Attempt | A spawn, in three runs | Verdict |
|---|---|---|
| None | 25.8 to 29.7 ms | |
| [Copy the sockets' pages in a few calls](alternatives/populate-at-birth.patch) | 26.2 to 30.0 ms | No gain. The copying costs, and not the faults |
| Leave out the question at `exec`, only to see what tracking that flag could gain | 24.4 to 29.1 ms | Within the noise, and a missed survivor could write past a ring |

**What is left to try.** The child [now puts off](cheap-when-cold.md) its work on the sockets. The marks would have to leave the sockets too, since the kernel's cost follows from any lock.
