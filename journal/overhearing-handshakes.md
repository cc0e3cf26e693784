# Overhearing handshakes

## The problem

News of any VM's end brings on [a census](whose-connections-to-check.md) of each local VM that has opened a connection since its last. A census listed all of the VM's sockets.
With 50,000 connections and steady churn, that took an agent from 0.05 cores to 0.3. The lab gives each VM a small table of its own. Most containers share the machine's, so each of their listings walks every socket of the host.

## Options

| Option | Why not, or why |
|---|---|
| A filter in the kernel's walk | It still touches every socket |
| Rare censuses, with the dead VM's host naming young connections | It cannot name a waiting `connect` or a socket whose reset was lost. Those errors would be seconds late |
| Guests report their connections | Programs outside Nearwire do not |
| A packet socket | Closing 110 of them [delays the next worker](bugs/dead_workers_taps_delay_its_successor.md) |
| A trace point or a firewall hook in BPF | One hooks the whole machine, and the other needs Linux 6.4 |
| **A raw TCP socket that keeps only segments with SYN, checked against the VM's counts** | Chosen. It closes at once, and shows the addresses that the sockets see |

None of the others was built.

The socket does not show a `connect` that has had no answer. But the kernel counts that call, so the counts then exceed the handshakes, and the VM is listed as before.
The same follows a full buffer, a refused call, or more established connections than opened ones. A repeated segment, and the answer to a call that was already listed, earn no credit, or they could hide a waiting call.
New flows are looked up in the firewall one by one. IPVS, and a flow that a firewall in use does not know, still need a dump of that table.

The kernel clones each arriving segment for a raw socket before it runs the filter. On a busy core that took a 64-byte message over loopback from 5,020–5,339 ns to 5,474–5,859, in three runs of 40 alternating turns.
So a VM is overheard only while its segments, at 500 ns each, cost less than its last listing took,
and only until 10 s after its last new connection or the last news.

## Results

Both builds ran side by side, each on eight quiet cores of its own. They did not swap cores, and a segment was still charged 100 ns.

| The agent's cores | Before | With handshakes |
|---|---|---|
| `measure_crowd.py 1000 110 200`, churn with 50,000 connections | 0.048, 0.047 | 0.052, 0.048 |
| The same, while each VM opens five a second | 0.322, 0.290 | 0.107, 0.092 |
| `nearwire bench dense` at 4,800 requests a second, three rounds | 0.39 to 0.41 | 0.34 to 0.36 |

**The goal of 0.05 cores is still missed,** since the directory alone takes that. On busy cores a profile of 0.073 had 0.030 in the fleet's thread, 0.013 in reading counts and handshakes, and 0.016 in the censuses' jobs.

The dense host's total CPU did not change measurably. Its retries were 8 to 21 before, and **97 to 286 with up to 6 failed requests** after. Its p99 was 13 to 65 ms before, and 17 to 27 after.
The seeds and cores differed, and the retries were not traced. Another run with the change had 11, and plain TCP has had 11 to 134.

## What it missed

**A socket that CRIU restored was missed if another connection closed in the same round.** A later listing found it, but by then the news of a death was forgotten.
CRIU's sockets send a window probe as they leave repair mode, so an overheard VM is now listed when its count of those moves, and once more after the overhearing has ended.
That count is in `netstat`, which took 52 µs to read against 21 µs for `snmp`. For 110 overheard VMs and two rounds a second that would be 0.01 cores. The table above was not measured again.

**A listing threw away the flows that had just been overheard.** It lacks a socket that a hand-back is rebuilding, and one whose listener has answered with a cookie. They are now kept.

Unit tests show both. In one run of a lab, six overheard VMs each made one new connection, and then its peer's host crashed. They used IPv6, a translated address, the same in a firewall zone,
`MSG_FASTOPEN` with no cookie, 3,000 refused calls just before, and `TCP_REPAIR`. All had their errors in 1.5 to 1.6 s. Before these changes they had them in 1.4 to 1.7 s, so that run did not show the miss.

## What is left

- A socket that `TCP_REPAIR` makes with no window probe, as when its peer has sent a FIN, is still missed until the next listing if another connection closes in the same round.
- A VM that keeps probing a peer's closed window is listed in each round that has a probe.
- A flow that a firewall tracks untranslated in its default zone, and translates in another, would be taken for untranslated. That was not tried.
- A VM whose calls keep being refused, or that always has one under way, is listed in every round.
- Taking the quick censuses on one thread showed no gain in one run on busy cores, with 0.091, and was not kept.
- The first version kept its sockets for 30 s after any census, also the one that a minute's age brings on. A chaos run ended with 189 more descriptors than it began with.
