# Short connections and forks, counted again

This follows [the rows that lose](rows-that-lose.md). The goal is a gain of 0.95 with a p99 of 1.1. **It is still missed, and the benchmark shows no gain from this round.**

## The counts

The fixes of lost bytes had not been timed on forks. They add one `getsockopt` at each end of file, and [a new holder](a-new-holder-waits.md) with no past waits for nothing.
No such connection sends the agent a message, and the agent used under 0.01 cores in every row. So there is nothing for a process or a listener to learn here: what it pays is the price of being rewritten and followed.

| For one connection, beyond TCP's | A connection for each request | A fork | A fork and an exec |
|---|---|---|---|
| System calls | 3 | 12 | About 290 |
| Page faults | | 12 on the library's pages, of which 6 were code | About 120 |
| Mappings that a fork copies | | 11, to TCP's 46 | The same |
| Gain in `bench`, on 4 cores | 0.89, 0.90 | 0.89 | 0.68 |
| The same for a small server in C, on one core | | 0.81 | 0.44 |

In the small server's exec, half of the added time is rewriting and freeing what that has copied: 60 pages of libc and its linker, and 13 of stubs. A tenth is opening files, mostly in `/proc`.

## What was tried

These are medians of 30 turns of that small server, with its client on the same core. Each row includes those above it.

| Change | A fork | An exec |
|---|---|---|
| None | 0.807 | 0.436 |
| Only the first thread grows the kernel's table of descriptors, where the first socket did too | 0.801 | 0.440 |
| The linker's stubs lie beside libc's, which saves a mapping and a page table | 0.823 | 0.443 |
| Code is made writable as a whole, which saves three mappings. Not kept, since it would undo a program's own protections | 0.836 | 0.445 |

In a second series, the first three rows together went from 0.817 to 0.829 with a fork. Making `short_lived.ld` anew then gave 0.840. An exec went from 0.413 to 0.417.

`bench short` cannot resolve that. In three runs on 8 quiet cores, a fork had 0.86, 0.83 and 0.85 before, and 0.87, 0.81 and 0.82 after, with p99 of 1.29 to 1.51.
An exec had 0.70, 0.70 and 0.71 before, and 0.71, 0.69 and 0.69 after, with p99 of 1.48 to 1.58. Two longer rounds of forks on 4 cores gave 0.86 to 0.88 for both builds.

## What stands in the way

A process that is not rewritten would reach 0.97 with a fork. None of the ways there was built.

| Design | Objection |
|---|---|
| A server whose connections stay short undoes its rewriting | A peer's crash would read as `ECONNABORTED`, and a reset before a checkpoint as an end of file. Its later long connections would get no rings |
| An executed program is rewritten by a timer, once it has lived for some milliseconds | Its sleeps could end with `EINTR`, and it may block the signal or execute another program first. The bound is [0.8](cheap-when-cold.md#a-process-for-each-connection) |
| Map a rewritten libc from a file | No page would be copied, by a start or by a fork. But uprobes would miss it, and CRIU would need that file on the next host |
