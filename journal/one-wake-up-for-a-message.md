# One wake-up for a message

This follows [cheap when cold](cheap-when-cold.md). A gain is requests per CPU-second over TCP's.

## The problem

Without homes, rings gained only 1.02 on a chain of stock servers, where sockmap gained 1.2. Earlier rounds had looked for the difference in cache misses, and found a percent.

## What a cold turn costs

These are from `perf record` on 4 cores of a KVM guest (AMD EPYC), at 40% load and without homes. Other work disturbed sockmap's profile.

| For one message | TCP | Sockmap | Rings |
|---|---|---|---|
| System calls, in Larkspur with 50 µs of work | 2.7 | 2.7 | 1.5 |
| Samples in the kernel, of 40,000 | 8,460 | 4,980 | 3,640 |
| Of those, sending and taking the interrupt that wakes a core | | 3,550 | 3,390 |
| Samples in the library | | | 1,760 |

A bell took 9 µs there and 18 µs in the chain of six, nearly all of it in the interrupt to an idle core. Every path pays that, so **the least is one wake-up for a message**, with its copy.
On that mesh rings do have one. In turns they gained 1.26, and sockmap 1.27.

The stock shop was different. We counted each program's calls for a second, with `perf record -e raw_syscalls:sys_enter`.

| HAProxy with four threads | TCP | Rings before | After |
|---|---|---|---|
| `epoll_wait` | 4,123 | 11,396 | 4,016 |
| Wake-ups passed on to another thread | | 2,411 | Too few to be listed |

Each thread's set starts with desks of its own, in its lane. But HAProxy lets a thread take over another's idle connection, which it did over a hundred times a second.
The new set then listened to the old one's desk, and never stopped. `/proc/PID/fdinfo` showed nearly every bell in every set within a minute. So each message woke all threads, and more cores made it worse.

## Options

| Option | Verdict |
|---|---|
| Move the slot to the new set's desk, or name another bell in its ring | Not built. It would keep every byte on rings. But a process with no family has a channel for each lane, so there is no such desk. It also changes the waking protocol |
| `EPOLLEXCLUSIVE`, and the first thread passes the news on | Not built. Most messages would wake two threads in turn, and depend on the first |
| Only drop a desk with its last socket | Not built. Each set always has some foreign sockets |
| **A set does not listen to another lane's desk, so such a socket's bytes come by TCP** | Chosen. A watch that keeps its ring shut is an old state, and the kernel wakes the right thread |
| **The socket then claims anew, after some reads** | Chosen. On 4 cores, 2, 8 and 200 reads gained 1.47, 1.46 and 1.33, against 1.26 before. The figures below chose 16 |

Sharing a desk costs little while threads are busy, and many programs have a socket in two sets. So the rule holds only on evidence: for 10 s after a third of one set's sleeps have ended for nothing.
It spares sets that are polled, nested or shared, and a desk that no other thread's set listens to.

A second cause was small. A writer held a lock while it rang, and another thread of its process slept on that. In Go's service that was 209 sleeps for 1,000 requests.
Ringers now only count themselves. That was not timed alone, and would be about 1% of the chain.

## Results

Three runs on a quiet KVM guest with 32 cores. Each had four scenarios side by side on 8 cores each, in ten turns, with fresh seeds and TCP's peak given. "Before" is e8c3bd52.
"After" is the commit "Look at the sets' lanes ten times a second at most", which claims after 4 reads. "16 reads" is the same with that one number changed, as it is now. The later fix for [a socket in two sets](bugs/socket_in_two_sets_loses_its_ring.md) was not timed. With it, HAProxy made 4,835 waits in 2 s on busy cores, against 4,266 without it and 3,534 on TCP. Before the rule it made 12,082, in another run.

| Gain at 40% | Sockmap | No homes, before | After | 16 reads | Homes, before | After |
|---|---|---|---|---|---|---|
| HAProxy, Go, Redis and PostgreSQL | 1.23, 1.22, 1.24 | 0.99, 0.99, 1.01 | 1.43, 1.39, 1.42 | 1.38, 1.46, 1.41 | 1.28, 1.29, 1.35 | 1.80, 1.74, 1.75 |
| HAProxy, Node and Redis | 1.24, 1.24, 1.40 | 0.73, 0.72, 0.77 | 1.21, 1.30, 1.28 | 1.30, 1.08, 1.37 | | |
| The chain of six | 1.22, 1.22, 1.19 | 1.12, 1.12, 1.26 | 1.28, 1.30, 1.39 | 1.38, 1.41, 1.37 | | |
| The same at peak | 1.37, 1.36, 1.34 | 1.30, 1.29, 1.29 | 1.43, 1.31, 1.44 | 1.53, 1.48, 1.43 | | |
| The whole shop | 1.03, 1.13, 1.13 | 0.82, 0.92, 0.88 | 0.98, 1.00, 1.09 | | 1.01, 1.07, 1.18 | 1.08, 1.12, 1.13 |

| p99 over TCP's | Sockmap | No homes, before | After | 16 reads | Homes, before | After |
|---|---|---|---|---|---|---|
| HAProxy, Go, Redis and PostgreSQL | 0.78, 1.34, 0.68 | 1.50, 1.54, 1.11 | 0.99, 1.18, 0.85 | 1.04, 1.47, 0.85 | 1.73, 2.49, 0.90 | 1.03, 1.39, 0.85 |
| HAProxy, Node and Redis | 1.14, 0.71, 0.34 | 1.52, 2.02, 0.85 | 0.92, 0.56, 0.51 | 0.53, 1.79, 0.27 | | |
| The chain of six | 0.28, 0.14, 0.37 | 0.50, 0.18, 0.31 | 0.36, 0.19, 0.28 | 0.29, 0.13, 0.21 | | |
| The same at peak | 0.75, 0.78, 0.72 | 0.66, 0.72, 0.62 | 0.66, 0.70, 0.64 | 0.64, 0.61, 0.67 | | |
| The whole shop | 1.45, 0.70, 0.98 | 1.58, 0.89, 1.10 | 1.56, 0.83, 0.98 | | 1.56, 1.15, 0.85 | 1.56, 0.93, 1.00 |

Each p99 is from 4 s or less, so those are noisy.

## What it costs

- Fewer bytes are on rings: 87 to 99% in the single chains, against nearly all, and 81% in the whole shop, against 94%.
- A socket that moves more often than every 16 reads never claims in its new lane. A tester's server that moves its sockets all the time got 40 to 50% of its requests by TCP, against 1% before.
  Of the stock servers in the benchmarks, we saw only HAProxy move sockets between sets.
- A socket that stays in two sets, or whose lane gets no desk, claims once in vain. It then wakes several threads, as it did before.
- Sets that have the same lane, as they do beyond 15, still wake each other.

## What stands in the way

The whole shop misses its goal of 1.15, and without homes it is still behind sockmap. Its programs' own code has over half of the samples, and each of its connections is so quiet that many calls do their upkeep.
Node and the JVM also ask for the socket's cookie at each call, which was about 1% of the chain of six.
