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

The method has two blind spots. The load is drained between turns, so a queue that takes seconds to grow is not seen on either path. And the idle labs'
agents count in every path's busy cores, though not in its cgroup. The two counts agree to within 0.5%.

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
`epoll_ctl` 850 and each `close` 900. About 160 of each are the way from the entry to the handler. Trimming might save a quarter, which is 0.7%. To reach
0.98 the guest would have to leave a socket unfollowed until it shows traffic, and then learn its options and epoll registrations afterwards. That was not built.

## A fork for each connection

**Wrong guess:** that the cost was the child's page faults. It took 66 against TCP's 53, eight of them on the library's own file. A fork copies the page tables
only of mappings that have a private page, so we gave each of the library's mappings one. That left 60 faults, and five rounds gave 0.739 against 0.746. The
forking parent is the bottleneck, and copying tables is its work.
