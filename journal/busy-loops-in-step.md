# Two busy loops that fall into step

This amends the rule for spinning in [one rule for waiting](one-rule-for-waiting.md).

## The problem

At peak, Redis served 0.86 of the requests per CPU-second that it had on 0.2.0, and Go's servers 0.77 to 0.91. That figure hid a worse one.
Redis served **a third as many requests a second**: 306,000 against 827,000.

Both the server and its client slept once in every 25 requests. A loop that sleeps wakes to a whole batch, works through it, and writes its
replies, while its peer sleeps in turn. So the two never run together. Each wait lasts as long as the peer's batch and a wake-up, which is 30 µs or more.
A spin earned 5 µs for the sleep that it saved, so none could pay, and the loops never got out of step. Once both do stay awake, their batches overlap, and the
waits are short enough to pay for themselves.

## How it was measured

[ab.py](alternatives/peak-waiting/ab.py) keeps each design's programs alive, and lets the designs take shuffled turns of a quarter of a second.
[switches.patch](alternatives/peak-waiting/switches.patch) applies to commit `683eddc`. A figure is the median ratio of requests per CPU-second to 0.2.0's in the same
turn, over 6 to 14 turns, in a KVM guest with 8 cores of an AMD EPYC. Redis's ratios vary by a quarter from turn to turn, so trust its requests a second more.

## Options

| Design | Switch | Redis | Thousands a second | Go, framed RPC |
|---|---|---|---|---|
| 0.2.0 | | 1 | 699 to 941 | 1 |
| The rule as it was | | 0.85 to 0.93 | 306 to 341 | 0.70 to 0.80 |
| No homes | `8=1` | 0.73 | 277 | 0.89 |
| No held bells | `2=1` | 0.86 | 347 | 0.84 |
| No spinning or yielding | `7=1` | 0.84 | 369 | 0.85 |
| A saved sleep earns 10 µs; 15 µs | `0=` | 0.93; 1.03 | 325; 385 | |
| It earns 20 µs | `0=20000` | 1.14 to 1.34 | 876 to 1,009 | 0.82 |
| A spin that ends in news gains 6 µs at least, as in 0.2.0 | `1=6000` | 1.06 to 1.22 | 831 to 889 | |
| The allowance grows with the batch, whether or not a spin succeeds | `20=500` | 1.20 | 1,056 | |
| A spin that ends in news also earns 0.5 µs for each event of the last batch | `19=500` | 1.21 | 1,113 | 1.11 |
| 1 µs for each | `19=1000` | 1.21 | 1,139 | |
| **The allowance grows by 1 µs for each event past 8, and so does the longest spin** | | **1.13** | **759 to 1,360** | **1.09** |

A larger flat credit would bring back what the rule was made to stop: with steady gaps under 20 µs, a service would spin a whole core. Credit for each event
goes only to a loop that is really busy.

We first took credit on success (commit `297fcb9` has it), since a failed spin then costs nothing extra. But a loop in step tried only once in 480 waits, and where cores were
slow to wake it failed then too. Some runs stayed at 130,000 to 340,000 a second for good. With the growing allowance, none did.

Larkspur's services also see large batches at peak, where a spin keeps a core from another service. Credit on success gave 0.95 and 0.97 there in two series, and a third
could not tell it from noise of 6%. So no thread gets either new credit while the agent says that the host is overfull. At 40% batches are small, and it gave 0.98 and 1.14.

**Wrong guesses.** That homes or held bells were the cause, since they were the new parts. And that Go had a cause of its own, in the yields that had been deleted.
Those account for only [the last tenth](go-below-its-peak.md), and only before Go 1.25.

**A trap.** In one series the unchanged rule gave Go 1.10. The designs shared their processes, and the threads had kept credit that another design had earned.
Designs that change an account need processes of their own.

## PostgreSQL

pgbench was worse still, at 0.63 of 0.2.0, with 2.7 switches a request against 0.6. It has no batches: each backend waits for one connection, and each client thread for two.
The fault there was the 5 µs itself. That is what a sleep costs when another thread takes the core. When the core goes idle, [it costs over 20 µs](seats.md).

| Design, by `nearwire bench pgbench` | Thousands for each CPU-second, in two rounds |
|---|---|
| 0.2.0 | 18.0 |
| 5 µs for a saved sleep | 10.8, 11.9 |
| 12 µs, with a spin that yields | 9.9, 11.6 |
| **20 µs** | 15.5, 18.0 |
| 20 µs, with a spin that yields | 16.3, 18.2 |
| 0.2.0's least gain | 16.4, 18.3 |

The true cost cannot be given to every wait, or Redis would spin a core through steady traffic that TCP serves with less. So only a wait for at most four connections
earns it, where the peers most likely wait for each answer. **The price:** a service with so few connections, and steady gaps under 20 µs, spins a whole core. A thread that may
still get a seat is left out too, since spinning took two connections from 3.2 times TCP to 2.5.

## The result

Requests per CPU-second over 0.2.0's, by `nearwire bench --variant`: the median and the range of four or five rounds.

| Server at peak | Before | After |
|---|---|---|
| Redis | 0.86 | 1.13 (1.08 to 1.96) |
| memcached | | 1.15 (1.01 to 1.22) |
| nginx | | 1.07 (0.93 to 1.28) |
| Go: framed RPC | 0.77 | 1.11 (1.07 to 1.19) |
| `net/rpc` | 0.91 | 1.07 (1.01 to 1.13) |
| `net/http` | 0.89 | 1.06 (1.04 to 1.11) |
| gRPC | | 1.15 (1.08 to 1.17) |
| PostgreSQL, in runs of 6 s | | 1.12 (1.00 to 1.24) |
| In runs of 2 s | 0.63 | 0.95 (0.83 to 1.15) |

Go's rows include [its own changes](go-below-its-peak.md). In a short run, 2% of PostgreSQL's bytes go over TCP before its connections are paired, against 0.3% on 0.2.0.
It still serves about 0.85 as many requests a second as 0.2.0, which spun for longer.

Against the same build without the two credits, Larkspur gave 1.07 (0.94 to 1.11) at peak and 0.99 (0.79 to 1.34) at 40%, in six rounds. Under a quota, Redis takes
0.4 to 0.75 of TCP's CPU at loads from 5% to 75%, and is never throttled.
