# Whose connections to check

## The problem

Any VM's end, anywhere in the fleet, made every VM of its tenant list its sockets, twice, each on a thread of its own. The host also dumped its table of translations.
A listing walks the whole machine's table of connections, so it takes 0.5 ms for a VM with none. Twenty ends a second cost an agent of 110 idle VMs 1.04 cores, and the target is 200.

An index from a peer's address to local VMs would stop that. But programs outside Nearwire report nothing, and a stale index misses a death.

## Options for keeping the index true

| Option | Why not, or why |
|---|---|
| Guests report their connections | Programs outside Nearwire are owed the error too |
| A BPF program on every change of a socket's state | It is a hook on the whole machine, which some kernels refuse. So the other way would be needed as well |
| A packet socket in each VM that catches handshakes | It costs every packet something, misses a `connect` that waits, and closing such sockets [delays the next worker](bugs/dead_workers_taps_delay_its_successor.md) |
| The dead VM's host names the partners | It cannot name a waiting `connect`, a socket whose reset was lost, or anything once it is dead itself. It is used as a short cut |
| List every VM once a second | 110 walks a second of 100,000 sockets each, with or without news |
| **List a VM only if its counts of connections have moved** | Chosen. `/proc/net/snmp` has them for each namespace, and takes 16 µs and no lock |

None of the others was built. `ActiveOpens` and `PassiveOpens` miss a socket that `TCP_REPAIR` makes, so `CurrEstab` and the resets count too. The counts are read before the listing,
so a connection that the listing misses moves them afterwards. A translation that is lost and made anew moves none, so a census is trusted for a minute at most.

## The design

News goes at once to the VMs that the index names. It also brings on a round of censuses, of the VMs whose counts have moved, and one more round 0.55 s later. Only a census has the host's translations read anew.
A round is followed by a rest of 50 times its work, or 0.5 s if that is less. That leaves 1.1 s to ask a connection which the next round finds. With no news there are no rounds.

A VM's work is a step on the shared pool, so a VM that is not concerned has no thread. A new worker used to ask about every idle connection of all its VMs within 2 s. It now takes one VM at a time, and rests four times as long as that took.

## Results

The agent has 110 VMs, and three cores of a busy machine. The first row is three runs of each release in turn. The others are one run of `tests/fleet/measure_crowd.py 1000 110 200`,
and include the directory's work and 0.06 cores for pings.

| Cores of the agent | Release 0.4.0 | Now |
|---|---|---|
| 20 ends a second among 256 hosts, with idle VMs | 0.82, 0.82, 0.90 | 0.041, 0.044, 0.041 |
| 200 replaced a second among 1,000 hosts | Not run | 0.135 |
| The same, with 50,000 connections | Not run | 0.118 |
| The same, and each VM opens five a second | Not run | 0.364 |

This change alone, before [the directory's](the-directory.md), took one run of the first row from 1.04 to 0.045. With no ends it was 0.010. A crash in that churn gave its error after 0.16 to 0.22 s.
The goal of 0.05 cores at the target is missed: pings take more than that, and the rounds and the datagrams most of the rest. Each VM costs two more descriptors.

## What we got wrong, and what is left

- **The keepalives after a restart.** On a host of 250 VMs, sweeps had been seen sending keepalives to local peers for 12 s. With 30, 60 and 100 VMs (48,000 connections), also after a partition, release 0.4.0 sent none.
  Reading found two causes. A new worker took each stored change of an address's owner for news, and challenged every idle connection to it. In a fleet with churn that is nearly all, and it is fixed.
  But that host had no reused address. There we suspect that a slow listing dates a socket's last packet too early, before its peer began, and that the challenges slow the next listing.
  One VM at a time keeps listings short. **That was not shown,** since the case was not run at full size.
- **A host whose VMs all keep opening connections** pays a walk for each in every round, as the last row shows. The walk is the kernel's: namespaces share one table unless `tcp_child_ehash_entries` is set.
  A BPF iterator over all tasks' files would make it one walk a round. It misses closed sockets and those that wait to be accepted.
- **A connection younger than its VM's last census** gets its error up to 0.5 s later while news is frequent, unless the dead VM's host names it.
- **The simulator does not model the index.** Each of its VMs gets all news at once, as in a quiet fleet. `test_large_fleet.py` and the scripts test the real one.
- **The planner was moved, not rebuilt.** Its `OpenCase` still has no named states.
