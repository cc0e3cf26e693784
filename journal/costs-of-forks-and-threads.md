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
