# Cache misses on the small-message path

[The short path](short-path.md) continues this.
Partly superseded: a doorbell no longer keeps a busy connection's mark, because order needs each arrival. [The prefetches](one-rule-for-waiting.md#a-shorter-epoll_wait) remain.

## The problem

At Larkspur's peak the guest's `send`, `receive` and `harvest` took 18 to 23% of the time, copying apart: over 1 µs a
message on the slower machine. `perf annotate` put nearly all of it on a dozen loads and locked instructions, each of which waited for the
one before: the doorbell, the slot, the socket's private state, its watch, the record, the free map and the socket's counters.
Half of those lines were last written on another core, and a service has 600 sockets, so the others are cold too.

A 64 B ping-pong through epoll took 1.6 times as long as one by blocking reads, for the same reason: the doorbell's line
crossed between the cores twice more for each message.

The machines and the method are in [alternatives/live-switches](alternatives/live-switches/README.md).

## Options

Larkspur at peak, requests per CPU-second over no prefetching:

| Design | Far | Near |
|---|---|---|
| A write prefetches its slot, the free map and the doorbell | 1.08 | |
| A harvest takes all marks first, and prefetches in steps | 1.08 | |
| **Both** | 1.05 to 1.14 | 1.01 to 1.03 |
| Both, and 8 or 24 lines of each record in place of 2 | no better | no better |
| No local traffic: **the kernel's events are looked up in steps too** | 1.03 | |

The gain is large only on Far, whose cores presumably share less cache. That is where the goal was missed.

A 64 B round trip through epoll, in ns, on three pairs of Far's cores:

| Design | | | |
|---|---|---|---|
| The reader clears every mark | 1,630 | 2,050 | 1,758 |
| A connection that is heard twice running keeps its mark | 1,213 | 1,477 | 1,224 |
| **The same, with prefetching** | 1,136 | 1,359 | 1,183 |

Blocking reads took 1,041 on the first pair. A mark that stays costs one look at a slot for each turn, so only the last
connection heard keeps one. It is cleared if the ring stops or the socket is throttled, since it would then be news for ever.

## Wrong guesses

- That prefetching the slot for writing would hurt a ping-pong, whose peer spins on that line. It took 8% off.
- That the first tenth-of-a-second comparison could be trusted at 12 turns. It showed a 10% gain from shorter time slices, which
  30 turns on each machine did not.

## What is left

Copying is 22 to 29% of the peak, and switching between processes about 20%. The commit's compare-and-swap waits for the copy's
stores, so some of the copy shows up there.
