# Pauses that stop a clock, and cuts that stop an alarm

A model that had not written [the new membership](membership.md) tried to break it. In a fleet of nine or fewer every host is an observer, so it used 12 to 100 hosts.
About 65 directed cases ran in the simulator, with 20 or more seeds each. Those that need no new command also ran on e5ed58dc, in which every host pinged every other.

## What broke

| Case | Before | On e5ed58dc | Now |
|---|---|---|---|
| A VM crashes after its host's clock has stood still | No error in 15 s, in 30 of 30 | The same, in 20 of 20 | 0.2 s |
| That host announces a second pause | A false reset in 30 of 30 | | None in 20 |
| A VM migrates from it, or it is a witness in a short cut | False resets in 13 and 9 of 30 | | None in 20 |
| A paused host's agent wakes 2 s before its link | A false reset in 20 of 20 | | None |
| A VM dies in mid-migration while a third host is paused | Late in 11 of 30, up to 9.3 s | | 1.5 s. In 2 of 20 it was still waiting after 15 s: see below |
| A judge reaches only the victim and one other host | Late in 5 of 30, up to 7.5 s | 1.6 s | 1.4 s |
| `fleet_schedules --lives 3 1 91020985` | A false reset | None | None |

**The clock.** A datagram is dated by its sender's clock and the least delay seen lately. A hypervisor can stop that clock with the machine. All its news then seemed as old as the pause had been long,
until two windows of 16 datagrams had passed. Now no answer is dated before its question, and a datagram that seems late prompts a round trip, once a second at most.
That is too late for the first datagram. So what the clock showed before an announced pause has ended is not kept.

**The link.** A host in its own pause judges nobody while no host answers it. So in a fleet of two, the other's crash gives no error until that pause ends.

**The third host.** It counted as a host behind a queue, which may hide a migrated VM for 10 s. Now it counts for its whole pause if it froze within about a second before the VM went missing, or later. Otherwise it does not count.

**The alarm.** Only observers raise it. So a host now pings any other whose observers are all out of its reach.

**The schedule.** A standby took an address and a connection just before the old owner's death was reported, while its own agent was cut off. Then a queue held both its announcement and its answers.
The rule for sockets older than a death looked only at the queue of the dead VM's host. It now also waits for any host that is behind, if the address spoke well after the death and has fallen silent.
The rule is older than the observers. A directed form with random timing had a false reset in 8 of 20 on e5ed58dc, and **still has in 6**.
We take those for runs in which the standby's host had been judged silent, and so did not count as behind. That was right, and [is fixed](the-fleet-at-scale.md#two-faults-of-the-new-membership).

The schedules of [the last entry](membership.md#schedules) give the same counts, but for `--lives` at three hosts: 2, 81, 4 in place of 3, 82, 4. Those of 1,000 hosts were not run again.

## What stays

The first has an expected failure in `tests/fleet/membership_test.cpp`. The second [has since been fixed](the-fleet-at-scale.md#two-faults-of-the-new-membership).

- **A VM lands on a host in the instant that it is frozen,** before the agent can announce it, and its old process has ended. Only that host's observers know of the freeze. The others reset the VM's connections after 1.4 s, as for any VM that stays missing.
  To wait for every host that has announced a pause would hold each such error in the fleet for up to ten minutes.
- **A cut spares the hosts that a judge observes, and few others.** The judge notices no cut, and gets no alarm. At 100 hosts 18 of 30 errors were late, up to 8.2 s. At 30 hosts one was, and none on e5ed58dc.
  The ring's order is a hash, so a real cut hardly ever has that shape. Pinging each host whose datagram comes by a bridge brought the worst to 2.9 s, with as many late, and was not kept.

## What held

Simulated, at 24 or 30 hosts, each error came within 1.74 s, and no healthy connection was reset. A host died with all its observers, or as their agents stopped, restarted or froze.
The fleet was cut into halves or at random, also under churn. A queue or a cut left only a bystander hearing a host. VMs migrated and agents restarted during a pause.

With 20 real agents, of which 1, 10 or 19 were new and the rest 0.4.0's, all 48 errors for 24 crashes of hosts came within 2 s. So did three with all but two of the other agents frozen.
With 14, a pause outlasted four migrations and five reloads, and a retired host rejoined. Each bad argument to the new commands was refused with its cause.
