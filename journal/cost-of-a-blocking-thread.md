# What a message costs a blocking thread

## The problem

With [every poller on rings](pollers-beside-a-pipe.md), `thread-mesh` and socialNetwork only draw level with TCP. The goals for socialNetwork were 1.15 at 40% and 1.1 at peak, with p99 at most TCP's. They are missed.

All figures are over TCP's, with paths taking turns on 4 cores of a shared KVM guest. The mesh had three rounds, and socialNetwork two.

| Work | Gain before | Gain now | p99 before | p99 now |
|---|---|---|---|---|
| `thread-mesh`, 40% | 0.76 (0.76–0.78) | 1.03 (1.00–1.05) | 1.97 (1.83–2.02) | 1.23 (1.20–1.44) |
| `thread-mesh`, peak | 0.79 (0.78–0.81) | 1.05 (1.02–1.08) | 1.25 (1.17–1.27) | 0.95 (0.89–0.96) |
| socialNetwork, 40% | 0.99 | 0.98–1.04 | 1.08–1.21 | 1.05–1.14 |
| socialNetwork, peak | 0.90–0.91 | 0.95–1.04 | 1.22–1.37 | 1.08–1.20 |

Nothing was tuned to these three. pgbench gains 1.16 (1.09–1.24), where it gained 1.09 (0.96–1.12). Two rounds without turns gave 0.95 to 1.04, against 1.06 to 1.15 before.
32 Python threads gain 1.06 (0.88–1.38) against Python's threaded server, and 1.17 (1.00–2.49) against memcached.

## Profiles and bounds

These are percent of busy samples at peak, from one profile of 2 s for each path, before the changes below.

| | Mesh: TCP | Mesh: rings | Social: TCP | Social: rings |
|---|---|---|---|---|
| The programs' own code | 18.4 | 16.2 | 76.7 | 75.1 |
| The kernel's sends and receives | 40.7 | 0.4 | 11.3 | 4.2 |
| `poll` and `ppoll` | 8.7 | 5.5 | 1.1 | 0.9 |
| Rings' futexes | | 16.0 | | 2.1 |
| Bells | | 3.0 | | 0.7 |
| `getsockopt` and `fstat` | | 2.3 | | 0.2 |
| The library | | 20.0 | | 4.5 |

**Rings take 7 points out of socialNetwork, so even free rings with free wake-ups would gain 1.08.** A third of its bytes are on connections too short for rings.
More must come from placement. In one round, pinning each VM to a core gained plain TCP 1.05 there at peak. In the mesh at peak it gained TCP 1.20, and rings 1.31.

The library's 20 points have no peak. A sixth is the return from the sleep. The rest is spread over some forty loads and returns, none above 3% of it.
Each is the first touch of a line, since twenty processes share four cores and a thread runs once in tens of milliseconds.

## What was tried

Rounds of the mesh differ by 3%, so each change was judged by its points in one profile at 60% load.

| Change | By itself | Kept |
|---|---|---|
| Upkeep makes no `poll` if the ear has had no news of the socket within 4 ms, and a poll that only asks uses `poll` and not `ppoll` | 1.6 points less in those calls, but 0.8 more in the `getsockopt` that follows, which now takes the socket's cache misses | Yes |
| A short sleep sets no timer while a lookout has been in office for 4 ms | 1 to 6% in four series with 64 threads at peak, and 0 to 17% with 512. With 8 threads it lost 2 to 5% in three. All ranges overlap | Yes |
| Linking the path's 139 functions side by side, on 20 pages and not 52 | 0.4 points. **Wrong guess:** that misses in the instruction TLB were most of the library's time | No. The list of names would rot |
| [Prefetching](alternatives/blocking-threads/prefetch.patch) 25 lines as the futex returns | 0.5 points. The time moved to the prefetches | No |
| `SCHED_BATCH` for every thread | In one round, 6% for the mesh at peak and nothing for socialNetwork. Beside jobs of low priority it tripled the mesh's median at 40% | No |
| No spinning or yielding | 5 to 10% with 64 or 512 threads at peak. With 8 threads the gain fell from 3.4 to 1.2 | No |

## Reasoned, and not tried

- **A wake-up that hands over the core, as TCP's may.** A futex has no such flag. A write to a pipe has, but needs a descriptor for each sleeper, and the peer could hold the pipe's lock.
  The mesh makes as many switches on rings as on TCP, so there seems to be little to win.
- **Not asking about the pipe when the ring has bytes** would save about 1.5 points. A poll could then leave out a pipe that was written before it began.
- **Not checking the socket's cookie in upkeep** would save 2. A write could then reach the old connection for good after a close that the guest had not seen.
