# A crowd of quiet workers

[A later entry](cold-starts.md) has the cure for the collapse and most of the tail.

## The problem

With [desks](desks.md), a host of 110 VMs with 24 workers each and 120,000 connections gained 0.62 to 0.75 over TCP, and sometimes collapsed. The goal was 1.5. **That goal is missed, and so is parity with TCP.**
On 8 cores the host no longer collapses, and gains 0.75 to 0.92. **On 4 cores it still collapses, where TCP does not.**

Every figure here is a single round on 8 cores, beside 24 overloaded cores of the same machine. The same build varies by a tenth between rounds. Release 0.5.0 was not timed beside them.

    nearwire bench dense --workers 24 --connections 120000 --load 40 --tcp-peak 4000 --rounds 1 --seconds 6 --warmup W --seed S

## Where the time goes

These are thousands of busy samples in 4 s, so 4 is one core. The host serves 1,600 requests a second. A request is 26 messages, and 2.5 connections are replaced for each.

| Part | TCP | All on rings (83b94e26) | With the rule |
|---|---|---|---|
| Sending and receiving in the kernel, or ringing bells | 5.7 | 1.6 | As TCP |
| The library's own code | | 3.6 | 1.8 |
| The programs and their libc | 2.4 | 1.7 | 1.9 |
| Tickets | | 0.5 in `getsockopt` alone | 0.5 in all |
| Overhearing handshakes | | Not counted | 0.4 |
| The agent's listings of sockets after a VM stops | | About 0.7 | 1.0 |
| The agent's probes, searches for heirs, desks and homes | | 1.5 | 0.25 |
| Page faults | 0.02 | 0.1 | 0.1 at most |
| Everything, with waiting, connecting and closing | 14.8 | 19.0 | 18.5 |

The library takes over about 0.6 from the programs, because it is the first code to run after a wait and so meets the empty TLB.

**The limit.** A worker gets 17 messages a second, so it sleeps between any two, and each needs a bell. Rings can then save only 5.7 less 1.6, of 14.8. With a library and an agent that cost nothing, that is a gain of 1.38 before homes.
A socket map gained 1.04 here with no deploy, and 1.25 in a run with one. A connection carries five requests in its life, and a desk about four calls a second, so there is little with which to repay a claim or a desk.

**The guesses that were wrong.** Page faults, mappings and forks are under 1%. Scans are small too: `take_marks` is 0.2, and the rest of the library's time is cache misses all along its path.

**The loss on rings is in the changes.** With no deploy and 25 s after its start, 83b94e26 had 97.5% on rings and served 484 requests a CPU-second. TCP served 494 in another run. So at rest rings only draw level.
But the 19,000 desks take 25 s to give, at a gain near 0.55, and each replaced VM needs about 170 more and a search for its 24 workers' heirs.

## Why requests failed

They timed out. A client gives up after three tries of a second each, and its retries feed the overload. One run had 694 such failures at a p99 of 3.3 s, with its six homes full and a stray 0.15 cores of other work.
The benchmark ends at any wrong message, and never did. With `--timeout-ms 0 --replacements 0` it also ends at any lost connection, and 83b94e26 passed 33 s of that. That run did not collapse, and with a deploy the benchmark cannot tell a needless reset from a rightful one.

## The rule

**On a host of 1,024 processes, a process seeks no slot until it has made 2,048 calls within 2 s.** It then counts as busy for a minute. Each 16 KiB counts as a call too. Connections that have rings keep them.

| Question | Choice | Why |
|---|---|---|
| Why only in a crowd? | A smaller host behaves as before | A few quiet processes lose little. With 9 workers, which is 900 processes, rings still gain 1.05 and 1.17 |
| Can one VM keep its neighbours on TCP? | A VM counts for 64 processes at most | So a crowd needs 16 VMs |
| Who knows the rate? | The guest, from the counts of direct calls that it keeps anyway | The agent knows only bytes and CPU time |
| What of those that ask before the crowd is seen? | The agent drops their wishes, and seals the channels of the last 10 s | They are no busier than the rest, and would pay for both paths |

## What each attempt gained

| Build | Gain at 40% | p99 over TCP's | Gain in the third second | Gain at peak | Shared MiB |
|---|---|---|---|---|---|
| 83b94e26 | 0.68, 0.61 | 1,091, 22 | 0.19, 0.55 | 0.61 | 370 |
| Busy from 256 calls a second | 0.89, 0.75, 0.89, 0.92, 0.88 | 10, 16, 10, 2.1, 5.3 | 0.75, 0.91, 0.95, 0.87, 0.78 | 0.72, 0.97 | 22 |
| The same with no deploy | 0.83 | 1.33 | 0.85 | | 22 |
| The same with no homes | 0.80 | 15 | 0.71 | | 22 |
| The same, and a quiet process signs nothing | 0.84 | 10 | 0.81 | | 22 |
| **Busy from 1,024 calls a second** | 0.84, 0.86, 0.75 | 12, 2.7, 19 | 0.90, 0.95, 0.88 | 1.10, 0.87 | |

With the lower threshold the peak put 8 to 12% of the bytes on rings, and the busy workers paid for both paths. The higher one has a price that was not measured: a crowd whose workers make 300 calls a second would gain by rings, and now stays on TCP.

[Not signing](alternatives/no-tickets-while-quiet.patch) saves 2.5% of the samples, which the gain did not show. It was rejected, because a pool that is filled in a lull could then get rings only by offers.

The benchmark begins its load while the workers are still dialling. Twice a build with the rule had not caught up by the third second, and had a p99 of 2 to 2.6 s there. One of those runs was under a profiler.

## What stands in the way

- **The tail is the crash check's.** Each partner of a stopped VM lists its sockets, and the kernel walks the whole machine's table for each. A replacement gives three bursts of about 50 ms, in which the agent has 35 to 60% of all the cores.
  With no deploy p99 is 1.33 times TCP's. To spread those walks would spend the 2 s of the promise, and to look up each connection by itself needs a list of them. Neither was built.
- That check and its overhearing are 9% of the host, the library on TCP 8%, and tickets 3.5%.
- **With `--cores 4 --tcp-peak 2000` the final build collapsed in three runs of three,** with about 2,000 failed requests in each. TCP ran beside two of them, used 2.2 and 2.7 cores, and failed none.
  The backlog is over 2 s by the third second, and the clients' retries then keep the cores full. A later profile shows plain TCP work, with 9% in the library, 3% in the agent and nothing on rings.
  We did not profile the trigger. The suspects are the start of 2,400 sessions and the first listing of all 110 VMs, which both come as the load begins.

## The other goals

These have 4 workers, 110 VMs and no crowd. All but the reload are missed.

**The cold start.** The pace gives 1,000 desks a second, and the host needs about 3,200. So we built a pace four times as fast.

| Work | Pace | Gain in the third second | p99 there | Seconds to 95% on rings |
|---|---|---|---|---|
| 4 workers, twice | 125 a core | 0.58, 0.69 | 5 ms, 27 ms | 7.2, 7.8 |
| | 500 a core | 0.82, 0.91 | 3 ms, 4 ms | 6.2, 6.7 |
| 9 workers, 70,000 connections | 125 a core | 0.69 | 38 ms | 12 |
| | 500 a core | 0.97 | **1.1 s** | 11 |

It was rejected for that tail. It also shows that the pace is not what delays the 95%. We did not trace what does. Processes ask only once the load has begun, so 97% from the first second needs meetings as connections are dialled.

**The agent** takes 0.25 to 0.29 cores 9 s after the start, and was not changed. [Its parts](the-agents-share.md#what-is-left) are known.

**A reload** is now linear. It takes 0.4 s and 1.6 core-seconds at 12,000 connections, and 0.6 s and 6.5 core-seconds at 120,000, where an earlier test of 0.5.0 found 20. The first figure covers 5 s and the second all of the work, which lasts 11 s.
Most of it is the new agent's review of every socket.

**A drain,** by `nearwire bench dense-commands --load 40`:

| Host | Where its VMs go | p99 | TCP's | Cores, and TCP's |
|---|---|---|---|---|
| 110 VMs on 8 cores | The same 8 cores | 1.2 s, and 2.4 s with no homes | 24 ms | 6.0, 4.6 |
| 55 VMs on 4 cores | 4 other cores | 91 ms | 15 ms | 4.1, 2.3 |

The tail is a queue for cores. All 110 VMs move within 8 s, so every connection leaves its rings and returns while most traffic pays for TCP too. In a profile of the first row the cores were 81% busy.
The two agents had 21% of the busy samples, the library 12%, the lab's hypervisor 7% and `getsockopt` 4%. No one function stands out, and nothing was built.
