# What short connections still cost

This follows [the pages of a fork](pages-of-a-fork.md). Figures are requests for each CPU-second over TCP's. The goals are 0.98 with a connection for each request, and 0.95 with a process for each. **All are still missed.**

## One cache line

nginx with a connection for each request had 0.88 on 8 cores, and 0.95 on two. The library had the same 5% of the samples, so the rest had to lie between the client's four threads.
Sorting the variables by alignment had put `process_lock`, and the count of calls that take a number, in one line with flags that every call reads. `src/front/layout.ld` now gives such variables two lines of their own.

These are three rounds in turns, on 8 cores of an otherwise idle KVM guest (AMD EPYC), with four scenarios side by side. "Before" is `a5e49123`, and "after" `effda6ff`.
The last column is an unsound build that follows no socket, and so is a bound.

| Work | Before | After | With the old layout | No socket followed |
|---|---|---|---|---|
| A connection for each request, to nginx | 0.87, 0.82, 0.90 | 0.93, 0.85, 0.92 | 0.88, 0.84, 0.90 | 0.94, 0.91, 0.98 |
| The same, to a server that preforks | 0.92, 0.90, 0.90 | 0.91, 0.91, 0.92 | 0.90, 0.93, 0.92 | 0.99, 1.00, 0.98 |
| 1 to 20 requests, prefork | 0.93, 0.94, 0.93 | 0.93, 0.94, 0.94 | | |
| A fork for each | 0.80, 0.82, 0.83 | 0.81, 0.85, 0.79 | | |

So the layout gains one to five points in the first row, which is little more than the noise, and nothing in the second.

## Real upstreams

`nearwire bench upstreams` puts each server behind an nginx with default settings, which connects anew for each request. The client is outside Nearwire, so no byte is on rings.

| Behind nginx | Over TCP | p99 |
|---|---|---|
| Another nginx | 0.91, 0.93, 0.90 | 1.06, 1.06, 1.01 |
| PHP-FPM | 0.90, 0.91, 0.90 | 1.13, 1.21, 1.15 |
| gunicorn | 0.92, 0.95, 0.92 | 0.99, 1.06, 0.98 |

**Wrong guess:** that an interpreter's own work would hide our cost. PHP-FPM loses as much as nginx does, and was not profiled.

Kestrel keeps its connections, so rings do help it. .NET 10 echoed 1,500 bytes to wrk on 64 connections, at peak on two cores, with every answer checked. Four alternating rounds after a warm-up gave 3.96, 5.66, 5.18 and 3.93,
with p99 of 0.22 to 0.49. The goal is 2.4. It was not measured at 40%.

## What is left, and why

| Work | What we add | Bound |
|---|---|---|
| A connection | One `getsockopt` at each end, to the programs' 18 calls. 5% of the samples, of which no function has over 0.3% | The last column above |
| A fork | Seven system calls, and the faults and mappings of the earlier entry. The library has 3% of the samples, and `copy_page_range` grows from 0.9% to 1.4% | 0.97, with a library that is loaded and idle |
| An exec | 0.59 in one round. `do_wp_page` has 4.2%, `mprotect` 3.5% and `openat` 3.3%, against 2.6, 2.0 and 0.8% of TCP's smaller total. No function of ours has over 0.7% | 0.955 likewise, and 0.83 with the rewriting put off |

Those last two bounds are from [the last few percent](the-last-few-percent.md). None of these was built:

| Design | Objection |
|---|---|
| Follow a socket only once it has traffic | Its registrations in epoll sets must still be recorded, or it could never reach rings, and its errors must still be translated |
| Read its cookie only at the offer | The first cookie is what shows that a descriptor was replaced unseen. The call has about half a percent of the samples. A build with a made-up cookie gained 3 to 5 points on two cores, but can make no offer either |
| Rewrite an executed program once its `read` or `write` is busy | stdio passes those by. Its long connections would stay on TCP, and [a crash would read as `ECONNABORTED`](bugs/crash_error_after_exec.md) |
| Trap such a program's first calls by Syscall User Dispatch, and rewrite it at the first unusual one or the 64th | This alone sees stdio too, and might reach 0.8. But debuggers would stop at each `SIGSYS`, and it is a second way into the guest |
