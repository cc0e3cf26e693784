# Rings obey the network

Rules are now enforced by [each connection's next write](a-write-proves-the-network.md). The reference at the end is of today, and the rest is of the design before that.

## The problem

A connection on rings sends no packets, so it never met a rule that was added later. In a trial of 0.5.0 by a model in the part of an operator, 19,000 Redis commands passed
a new DROP rule in 99 s, and traffic still flowed 40 s after its link was set down. When the connection did hang, at Redis's next fork, `ss` said "little traffic so far".

The aim was that a connection which TCP would no longer carry leaves its rings within a second, that a rule which lets it through costs it nothing, and that kube-proxy's
constant rewrites do not load a host with 120,000 connections.

## How to know that a connection is blocked

| Option | Why not, or why |
|---|---|
| Read the rules, and evaluate them | Not built. It would be a second netfilter, tc and routing table, and blind to eBPF |
| Seal every channel at each change, and let TCP decide | Not built. Under kube-proxy nothing would stay on rings |
| Have each writer send its first bytes after a change over TCP | Not built. Idle connections would cost nothing. But on a dense host most connections write less often than the rules change, so most bytes would use TCP |
| A made-up packet from a raw socket | Not built. It [misses routes and marks that depend on the socket](bugs/question_ignores_ports_and_cgroups.md), and so would miss rules by user or cgroup |
| A window probe from the socket itself, and a look at whether it was answered | Chosen. The agent [already sent those](firewalls.md), and never looked |

One probe and its answer cross the network both ways, so one-way blocks show. The answer is a segment without bytes that also moves `tcpi_last_ack_recv`. Either sign alone
can be given by a peer that is still able to send: its bytes move the second, and its keepalives count as the first.

A peer answers one such probe in 500 ms, and crash detection and keepalives draw on the same limit. So a probe is repeated every 100 ms, and silence counts only once one
has been sent 520 ms after the last answer. Rounds are as far apart. With a look for changes every 200 ms and 200 ms of patience at least, that makes 920 ms.

A socket that cannot be borrowed, or whose probe is held up for 10 s, counts as silent. Otherwise a process could keep its rings by hiding its socket.

## How to know of a change

| Option | Why not, or why |
|---|---|
| No events: probe twice a second all the time | Not built. It would cover eBPF too, but every host would pay what the table below gives for constant rewrites |
| Netlink sockets in each VM | Not built. The kernel walks all of a protocol's listeners for each event, and conntrack has an event for each connection that ends |
| Two sockets for the host, with `NETLINK_LISTEN_ALL_NSID` | Chosen. A socket filter keeps only nftables' commits, and those deletions of conntrack's that a program made. Lost events count as a change everywhere |

Those deletions replace [the marker entry](bugs/flushed_firewall_drops_the_answer.md), which showed only a whole flush. The marker did not need `nf_conntrack_events`, and
an entry that was made before any agent listened gives no event. Those cases now wait for the periodic probe.

iptables-legacy and ipset have no events at all. Their tables are read and hashed at each look, without their counters. Comparing sizes would miss `iptables -R` and `ipset swap`.
Tables whose reading would take over 2% of a core count as always changed.

## The cost

The least possible is the kernel's work for two packets. A loop that did nothing but send probes from 15,000 sockets, through two veth pairs and a conntrack rule, took 9.5 to 10.4 us for each.
So probing 120,000 connections takes 1.2 s of CPU time, and doing that in each round would take 2.3 cores. The agent needs about twice as much, since it borrows each socket.
No design can therefore try every connection of a dense host after each of constant changes.

But rules mostly name addresses and the server's port, and such a host has only some hundreds of those *routes*. So each route gets one probe in each round, and the other
connections get theirs from an allowance: 4,096 at once, and 1,000 a second. If a route's probe goes unanswered while some of its connections have had none, all of it is blocked.

`tests/agent/measure_probes.py 120000 6` has 40 VMs, 400 routes and about 26,000 channels, and rewrites the host's rules up to five times a second. The figures are the agent's
percent of a core over 30 s, and in brackets the broker's thread alone. They are of one run each, on 32 cores of a KVM guest that other work overloaded twice.

| Design | Left alone | Under rewrites | Time to block one server's 6,000 connections |
|---|---|---|---|
| 0.5.0 | 9.8 (2.5) | 9.3 (2.4) | Never |
| Probe every connection in each round | 11.8 (3.3) | 589 (35) | 1.43 s |
| One for each route, found by a walk over all slots | 11.9 (3.2) | 23.7 (11.2) | 0.72 s |
| The same, with an index of channels by route (chosen) | 11.5 (3.1) | 17.1 (4.3) | 0.60 s |
| 0.5.0, with 50,000 connections and four workers | 4.3 (1.1) | 3.9 (1.0) | Never |
| The chosen design there | 5.0 (1.3) | 13.3 (3.0) | 0.62 s, for 2,500 |

So rewrites cost the chosen design 6 to 8% of a core, where its 1,770 probes a second cannot cost under 1.8%. Left alone, it costs 1 to 2% more than 0.5.0. Most of the rest
is the periodic probe, as before. No design took rings from a connection under the rewrites.

The price is that [a rule for one connection among thousands is late](bugs/rule_for_one_of_many_connections_is_late.md).

## Coming back

The seal ends a whole channel, and its other connections take new slots at once. A blocked one would too, if idle, and would have rings until its next probe had failed.

| Option | Why not, or why |
|---|---|
| Go on probing it, off its rings | Not built. Without a slot no guest waits for a loan, so the loan could outlast the program's `close` |
| Pair it only once TCP has had bytes of it acknowledged | Chosen. The sequence numbers that prove a pair show that too, at no cost |

So an idle connection still reads `blocked` after its rule has gone, until it is used. A new worker forgets which were blocked, and the probe of an idle connection that takes rings finds out again.

## What we got wrong

- Each new link gets link-local routes of IPv6 a second or two late. Those drew a second round of probes, which `hosts_flushed_firewall_drops_the_answer` caught. They are now ignored.
- A paused VM's link is down, so its channels were sealed with requests unread. A writer can [put a byte in flight](bugs/keepalive_ends_request_to_paused_peer.md) only
  before that, so its keepalive ended the connection, and its `TCP_USER_TIMEOUT` never did. Two old tests showed it. Where bytes are unread, only the blocked rings
  are now sealed at first, their writers are told, and the channel follows 700 ms later.
- A blocked connection that offered again read `peer: blocked by the network` now and then, although neither end is to blame.
- We hoped that this would cure [the unseen firewall that forgets](bugs/unseen_firewall_forgets_connection_on_rings.md). It gives no event, and each connection has an entry of its own there,
  so no probe can stand for another.

## A host with no legacy rules

The first version gave each namespace a job every 200 ms, even where the kernel had none of the modules and so nothing to compare. A test on the emulator then failed once:
it traces the agent during a hand-back, and the guest's 5 s ran out before the agent got to it. It failed 4 more times in about 100 runs, all under heavy load.
In 36 further runs of each build, none failed, and the traced hand-back took a mean of 0.51 s with those jobs, 0.32 s without them, and 0.32 s on 0.5.0. So the watch now asks once for the modules.
That the jobs caused the long stalls too is an inference, since no stall came while stacks were being taken.

## Reference: probes and firewalls

These are the present rules in full. The manual has the common cases.

### Rings obey the network

A connection on rings sends no packets of its own. So after a change of the network, each end's next write goes over TCP, and its ring is used again only once that has been acknowledged.
A blocked connection then hangs or is reset, as it would on TCP, and `ss` says `blocked by the network`.

The agent also *probes* each connection now and then: the socket sends one empty TCP segment, which the peer's kernel answers. If either packet is stopped, the connection leaves its rings.

| What blocks the connection | Its bytes stop within |
|---|---|
| A change of nftables, iptables, ipsets, tc, links, addresses, routes or forwarding, in the host's namespace or either VM's. A deleted conntrack entry | 1 s |
| Anything that gives no event there: an eBPF policy, ebtables-legacy, a neighbour's entry, or a firewall in another namespace. The deletion of a conntrack entry that is older than the agent | `probe_seconds` and 8 s, so 38 s by default |

These times have two limits:

- A rule that limits a rate or reads the payload applies only to connections that you [keep on TCP](../docs/operations.md#sending-traffic-to-tcp).
- Nobody watches while the agent is down. The next agent probes every connection as it starts.

A lost packet or a paused VM can also leave a probe unanswered. That costs some time on TCP, and never the connection.

### Firewalls and service addresses

The probes also keep a connection in a stateful firewall's table, so they come sooner than `probe_seconds` if a conntrack timeout requires.
After `conntrack -F`, a lost translation resets a connection whose server writes first, as it does on TCP.

A ticket sees through any translation of addresses. Without one, a connection to a service address uses rings only behind NAT in conntrack's default zone, IPVS
with `net.ipv4.vs.conntrack=1`, or socket hooks such as Cilium's. Every connection stays on TCP behind a proxy or firewall that changes its sequence numbers.
