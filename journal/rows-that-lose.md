# The rows that lose to TCP

This follows [cheap when cold](cheap-when-cold.md), [short connections](short-connections.md) and [large files](large-files.md).
A gain is requests per CPU-second over TCP's. Large files are now near their goal. **Every other goal here is still missed.**

## Result

Each figure is one round of `nearwire bench` in turns, on 8 cores of a KVM guest with AMD EPYC whose other 24 were busy. "Before" is 83b94e26, in the same rounds.
"After" is f1e3887c. The first figure of the drained shop predates that commit's change to spinning.

| Work | Scenario | Goal | Before | After | p99 over TCP's, after |
|---|---|---|---|---|---|
| nginx with 1 MiB files | `sendfile --only nginx` | 1.0 | 0.92, 0.95, 0.95 | 0.96, 1.00, 1.00 | 1.00 to 1.11 |
| A fork for each connection | `short` | 0.95 | 0.76, 0.78, 0.79 | 0.79, 0.81, 0.83 | 1.35 to 1.45 |
| An exec for each | `short` | 0.95 | 0.62, 0.65, 0.66 | 0.68, 0.68, 0.69 | 1.50 to 1.62 |
| One request, nginx | `connect` | 0.98 | 0.90, 0.91 | 0.88, 0.89 | 1.03, 1.04 |
| One request, preforked | `connect` | 0.98 | 0.91, 0.91 | 0.92, 0.92 | 1.08, 1.10 |
| 1 to 20 requests, preforked, at 032f4215 | `short` | 1.2 | | 0.92 | 1.14 |
| The drained stock shop | `stock --only drained` | 0.98 | | 0.96, 0.97 | 0.84, 0.96 |

Nothing was changed for the rows with one request. A loop of such connections in one process added 4.2 µs before and 3.7 after, so we take nginx's fall for noise.

## Large files

No one had profiled what was left. One connection of each worker stayed on rings with 8% of the bytes, and that was all of the loss.

| Part | Share of TCP's CPU time |
|---|---|
| The reader spins in `epoll_wait` | 3.9% |
| Full rings are recalled | 2.9% |
| The copies into the ring and out of it | 3.1% |

| Change | Gain in three rounds |
|---|---|
| None | 0.92, 0.95, 0.95 |
| For 10 s after two large files have met, every socket of the process that sends one takes TCP | 0.96, 0.96, 0.98 |
| Also, an epoll set with no socket on rings does not spin | 0.96, 1.00, 1.00 |

**Wrong guess:** that the spinning would end with the last ring. It had 5.5% of the samples with no byte on rings. A set keeps its channels, and it spun on their doorbells.
Each spin ended when the kernel was due to be asked, and was booked as a saved sleep, which paid for the next. Any event loop whose last ring had gone could do this.

## A start, a fork and an exec

The benchmark cannot tell changes of 1% apart. So a small C program made 20 children at a time, and eight copies of it for each build took 96 turns in shuffled order, each on one core.
The figures are medians of the CPU time that the library adds to one child, in microseconds. Two copies of one build agreed within 10 µs. Each row includes those above it.

| Change | A fork and an exec with no socket | A fork with a connection | A fork and an exec with one |
|---|---|---|---|
| TCP's own time, and its page faults | 906, 71 | 266, 21 | 1,067, 73 |
| None | 427 | 117 | 1,474 |
| The small variables share one page again. Three new arrays had split them | 429 | 113 | 1,496 |
| The library learns its path by `readlink`, and not from its maps, unless it has a seccomp filter | 390 | 108 | 1,386 |
| A table of up to 256 descriptors is probed with `fcntl`, and not listed in `/proc` | 339 | 113 | 1,363 |
| `PROCMAP_QUERY` shows that no other code is mapped, so the maps are not read | 351 | 118 | 1,352 |
| A list's digest takes eight bytes at a time, and each call's entry is worked out once | 346 | 116 | 1,300 |
| The library has two segments in place of four, and `short_lived.ld` is made anew and covers a start | 310 | 90 | 1,267 |
| Page faults before, and after | 98, 86 | 34, 26 | 195, 188 |

In other rounds the segments alone saved 26, 9 and 16 µs, and the list alone 19 and 4 in the first two columns. Laying the constants before the code saved no time that showed, but leaves a forked child one fault on the library's file.
The constants now lie in an executable mapping, as they do with any linker that does not separate code.

The list in `/proc` had a side effect. Its descriptor was moved far up, so the kernel's table grew before there were threads, when that needs no RCU grace period. The table now grows as the first thread is made.

| Rejected | Numbers |
|---|---|
| Make libc's code writable as a whole, which splits no mapping | Two faults fewer in a fork, and an exec is 37 µs slower |
| [The same, with the sites' pages copied by `MADV_POPULATE_WRITE` before they are read](alternatives/short-connections/writable-as-a-whole.patch) | 19 µs of 1,322 in an exec, and 2 µs in a fork |

**Wrong guess:** that the second would save 130 µs, since `mprotect` and the faults had 440 in the profile. The time goes to allocating and copying 73 pages either way.

### What is left

These are shares of TCP's CPU time in `bench short`, by `perf record`, before the changes.

| An exec adds 56% | Share | The least |
|---|---|---|
| Writing stubs and jumps | 12.5% | None only if the program is never rewritten. That [gained 0.8](cheap-when-cold.md#a-process-for-each-connection), and reports crashes wrongly |
| Opening and reading files, mostly in `/proc` | 11% | The status file alone, which tells of a seccomp filter |
| Freeing the address space | 5.5% | Follows the first row |
| The library's other code, the linker's longer search, and the fork | The rest | An idle library had 0.955 |

| A fork adds 25% | Share |
|---|---|
| Freeing the child's mappings and page tables | 5.3% |
| Page faults | 4.6% |
| Copying the mappings and page tables | 4.4% |
| The library's own code | 5.2% |

Both rows pay for private pages of code, which a fork must copy and an exit must free. So 0.95 needs a libc that is rewritten once in a file and shared, or a process that is not rewritten at all. Neither was built.
Forks in a row by [a server with many connections](cheap-when-cold.md#a-server-with-many-connections-that-forks) were not measured again.

## Short connections, and the drained shop

| Share of the samples | One request, nginx | 1 to 20 requests, preforked |
|---|---|---|
| The library's code | 6.4%, and no function over 0.3% | 6.2%. Half is in the entries of reads and writes, which includes the return from the kernel |
| The cookie or the ticket, at each end | 1.2% | 0.5% |
| The handshake's BPF program | 0.8% | 0.4% |
| The question at an end of file, whether a checkpoint has hidden a reset | 0.6% | 0.2% |
| A `ppoll` and three looks at options before each `accept`, once the worker has a channel | | 1.3% |

Each of those calls keeps a promise, and without them all nginx would still be under 0.95. The bound is still [a socket that is not followed](what-short-connections-still-cost.md).

In the drained shop the library has 4.3% of the samples that are not idle, and the agent 0.4%. Over half of the library's lie in the entries of waits, reads and writes, and no other function has over 0.2%. We changed nothing.

## Fast Open

[One test](testing-the-claims.md) had seen almost no rings with Fast Open. By our reading of the code, the kernel makes such an acceptor's socket at the SYN, before its dialler has been entered, so it gets no ticket. The agent pairs it instead.

| Connections in a row | Bytes on rings without Fast Open | With `MSG_FASTOPEN` | With `TCP_FASTOPEN_CONNECT` |
|---|---|---|---|
| 4 of 3,000 requests | 99.9% | 97% | 96% |
| 40 of 200 requests | 99% | 77% | 31% |

Those are single runs on an overloaded machine. We take it that the shorter connections end before they have repaid the agent, so that the process asks ever later.
A ticket would need the dialler to be entered before it knows its peer's first sequence number, which is half of the proof. That was not built.
