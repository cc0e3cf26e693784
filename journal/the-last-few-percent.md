# What traffic on TCP pays, measured in turns

This supersedes [traffic on TCP](traffic-on-tcp.md). Figures are requests per CPU-second over plain TCP's, on 8-core KVM guests (AMD EPYC, Linux 7.3).

## The problem

With no local peer a host served 0.88 to 0.95 times plain TCP, with 3.7 times its p99 at 75% load. The library had only 3 to 7% of the profile, and two
rounds of work had not explained the rest. Single rounds ranged from 0.82 to 1.10, so no change of a percent could be seen at all.

## Most of it was the measurement

The guests' speed drifts by a tenth within seconds, and the paths ran one after another. Near saturation, a path that meets a slow spell also builds a queue,
which multiplies its p99. With `nearwire bench --turns N`, every path's lab stays up, and the paths take turns of a fifth of a second in shuffled order.
Rounds then agree to within 1 or 2%. What is left differs from lab to lab, and not from turn to turn.

| The same code | One after another | In turns |
|---|---|---|
| No local peer, at peak | 0.91 (0.84 to 1.09) | 0.98 (0.97 to 0.99) |
| At 75%, and its p99 | 0.95 (0.82 to 1.09), 3.7 | 0.985 (0.95 to 1.01), 0.75 |
| Go between hosts | 0.96 and 1.11 | 0.996 and 0.994 |
| A connection for each request | 0.94 and 0.93 | 0.94 and 0.96 |

The load is drained between turns, so a queue that takes seconds to grow is not seen on either path. And the idle labs' agents keep the cores busy in every
path's turn. That changes a busy host's figure by 0.5% at most, but it turned 0.91 into 1.11 on a nearly idle core. So in turns only the cgroup's time counts.

## Parts switched off

Each is a throwaway build, in two or three rounds, so only differences over 2% mean anything.

| What runs | No local peer | A connection for each request | 1 to 20 requests, prefork | Fork for each | Exec for each |
|---|---|---|---|---|---|
| Everything | 0.975 | 0.94, 0.96 | 0.96 | 0.80 | 0.83 |
| No session with the agent, so no offers | 0.95 | 0.97, 0.95 | 0.97 | 0.77 | 0.80 |
| The same, and reads, writes and waits are not redirected | 0.99 | | | | |
| The agents and their firewall rules, with the library loaded and idle | 0.985 | 1.00, 0.98 | 1.00 | 0.97 | 0.955 |

So the agent, offers and homes cost nothing that can be seen. The loss is in the calls. With no session it is larger, because a socket that cannot be offered
takes the slow path at every eighth call. The only added system call is one `getsockopt` for each new socket.

## The direct path

The profile can resolve a tenth of a percent. These are the library's and libc's shares of the samples, less libc's share on plain TCP.

| Change | No local peer | A connection for each request |
|---|---|---|
| Before | 2.5% | 3.1% and 2.9% |
| A socket whose offer stands counts no calls. Stubs jump straight to the entry, and the thread's record is found without the linker's table | 1.3% | 3.1% and 2.7% |
| Also one page for all small variables, and 90 functions laid side by side | 1.4% | 2.8% and 2.5% |

The first change saves only six instructions. What it saves is misses: the count lay in the socket's own memory, one cold line and page for each of 600
sockets. We also weighed keeping the count in the descriptor's word. Eight sockets would then share a line that every call writes.

The list of functions gained a fifth of a percent, and would go stale with every rename, so only the page of variables was kept. `recv` now adds 33 instructions,
`send` 38 and `epoll_wait` 44. A socket with no standing offer still adds 39 to 44. The goal of 30 is missed. Two more could go by packing the note and the
thread's flags, which would not show in any time.

## A connection for each request

Its 14 calls add 6,400 instructions in 330 cache lines, and no function has more than a third of a percent. `socket` adds 790, `connect` 600, `accept` 1,100,
`epoll_ctl` 850 and each `close` 900. About 160 of each are the way from the entry to the handler. Trimming might save a quarter, which is 0.7%.

A throwaway build that follows no socket at all gave 0.985 and 0.997, against 0.944 and 0.962 in the same six rounds. So the goal can be met only by leaving a
socket unfollowed until it shows traffic, and learning its options, holders and epoll registrations afterwards. That was not built.

## A nearly idle host

At 2% load one core does 25 requests a second, for 0.03 cores on TCP. The services then need about half of that on rings, but the agent takes 0.02. Its profile
is flat: connections that are still being paired after half a minute, about a third; the traffic meter; freeing pools' pages, a tenth; and planning homes,
which one core has no use for. Nothing was changed.

## A fork for each connection

**Wrong guess:** that the cost was the child's page faults. It took 66 against TCP's 53, eight of them on the library's own file. A fork copies the page tables
only of mappings that have a private page, so we gave each of the library's mappings one. That left 60 faults, and five rounds gave 0.739 against 0.746. The
forking parent is the bottleneck, and copying tables is its work.

## Result

Each is the median of six shuffled rounds in turns at `8fddf00`, or five for the small hosts, by the cgroup's time. p99 is over all turns. The goal is 0.98, with p99 within 1.05.

| Work | Over TCP | p99 | Verdict |
|---|---|---|---|
| No local peer, at 20% | 0.98 | 1.15, and 1.03 in the median turn | p99 missed |
| At 75% | 1.00 | 0.87 | met |
| At peak | 0.99 | 1.00 | met |
| Go between hosts: frames, `net/http` | 0.98, 1.01 | 0.99, 1.03 | met |
| A connection for each request: nginx, prefork | 0.935, 0.96 | 1.05, 1.05 | missed |
| 1 to 20 requests: prefork, passing | 0.96, 0.96 | 1.06, 1.09 | missed |
| Fork, exec | 0.80, 0.83 | 1.35, 1.23 | missed |
| An eager proxy, half of whose calls are `splice`, which has no direct path | 0.92 | 2.4, and 1.21 in the median turn | missed |
| One core at 2%, at 10% | 0.91, 1.31 | 0.85, 0.59 | missed at 2% |
| Two cores at 2%, at 10% | 1.40, 2.11 | 0.68, 0.66 | met |
