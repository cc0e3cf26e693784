# An agent whose cost follows its own host

**The directory is done. The sessions with every host remain, and the code has grown.** No independent tester has checked any of it. [What remains](#what-remains) is at the end.

## The problem

Every agent held a record of every VM, and each change went to all.

| Cost for each agent | Measured | Reasoned for 5,000 hosts |
|---|---|---|
| A tenth of the VMs replaced each minute | 146 packets a second at 200 hosts | 3,700 |
| Memory | 60 MiB at 1,000 hosts, and 128 at 2,500 | 240 MiB |
| Its restart | 6,900 packets at 100 hosts | Over 200,000 |
| A cold start | 390 agents on four cores had not formed after 214 s | |

## The options

Only the first and the last were built.

| Option | Why not |
|---|---|
| Keepers: a host leaves its addresses with its observers, who tell all when it dies | A prototype of 182 lines idled at 176 packets a second among 5,000. But it sends each VM's death to every host, which is 917 a second |
| Flood a hash of each changed address in batches, and fetch records on demand | It needs no steady census. But its cost still follows the fleet, and a flood must cross several hops within 0.4 s under loss |
| Follow an address only at its homes | A cut rack loses its homes, though both ends of a connection are inside it |
| **Follow it at its owner's host, and find that through its homes** | Chosen. The rulings on connections stay as they were |

## What is built

`homes.hpp`, `outbox.hpp`, `following.cpp` and `publishing.cpp` in `src/agent/fleet` each begin with their rules.

- A hash gives each address eight *homes*. In a fleet of up to eight hosts all are homes, so nothing is followed and no census is added.
- In a larger one, a census every 0.4 s finds each VM's peers. The host *follows* each at its owner's host, under a lease of 30 minutes. It asks the homes while it has no record, or the owner's host cannot tell.
- A VM in transit may land anywhere, and its target must know its tenant. So departures, checkpoints and arrivals still go to every host, as do pauses and retirements.
- A new agent is told of its own VMs by their homes and followers, who also follow them again. So no list of followers is stored, and the files' formats are unchanged.
- The datagrams keep their layouts. An agent of 0.5.0 has an odd session, and is sent everything, as if it followed all. So there is no second protocol.
- Each VM's new peers take turns to be looked up, so a server with many outside clients holds up no other VM.
- The named times are in `timing.hpp`, except `kToAnswerQuery`, the delays in `check/queries.cpp` and the witness's rounds.

## Figures

Each is one run, on a machine of 32 cores whose load was about 100. `fleet_measure HOSTS VMS` simulates churn in which each VM has 20 peers anywhere, and addresses are used again on other hosts.
Packets count in both directions, and 184 a second are an idle host's. Its cores leave out the kernel's work and the census. The runs lasted 3 to 10 s after a warm-up of 4 s, so leases and forgetting had not settled.

| Hosts of 110 VMs | Packets a second, mean | At the busiest host | Cores | MiB | Slowest error |
|---|---|---|---|---|---|
| 64 | 359 | 508 | 0.004 | 2.3 | 0.20 s |
| 250 | 379 | 636 | 0.005 | 2.3 | 0.22 s |

**The goal's 5,000 hosts were not simulated.** That run was stopped after 17 minutes of CPU time, with no line printed. Nor did 1,000 hosts of 110 finish their set-up in 150 s on eight cores.
With 10 VMs each, fleets of 100, 200 and 1,000 hosts took 198, 199 and 202 packets. So we expect 380 to 400 at 5,000, which is too close to the goal to count as met.

| Event | Fleet | Mean packets in the worst second | In the last | Slowest error |
|---|---|---|---|---|
| A host crashes | 250 of 110 | 2,235 | 382, in the third | 1.42 s |
| | 1,000 of 10 | 714 | 220, in the third | 1.42 s |
| All agents restart | 250 of 110 | 12,382 | 453, in the tenth | 1.35 s |
| | 1,000 of 10 | 12,147 | 208, in the tenth | 1.33 s |
| A cut into halves | 100 of 10 | 1,756 | 259, in the tenth | 0.20 s, within a half |
| It heals | 100 of 10 | 1,098 | 196, in the tenth | 0.20 s |

None had a false reset, a late error or more verdicts than were due. The larger fleets ran out of time in the cut.

`measure_crowd.py 5000 110 917` has one real agent with 110 VMs among stand-ins, which tell it what it would hear as a home. Its VMs have no peers on other hosts, so the simulation's cores and MiB come on top.

| | Cores | The whole worker's MiB |
|---|---|---|
| Joining, for 3.5 s | 0.28 | 16 |
| Idle | 0.015 | 17 |
| Churn | 0.016 | 18 |
| With 50,000 connections | 0.021 | 12, after a reload |
| While each VM opens five more a second | 0.088 | 33 |

**The goal of 0.02 cores is missed.** An idle agent among 1,000 used to take 0.007 on quiet cores. We take the rise for the steady census, and have no profile.

## What passes

| Test | Result |
|---|---|
| `fleet_test` with seed 1, but for `HeldLocks` | All 214 |
| 102 bug scripts with several hosts, of under 40 s each | All |
| The same with one home for each address, so that real agents follow and look up | 99, on an earlier commit. Three wait until both hosts have the same records, which they then never do. The first eight or so ran with eight homes by mistake |
| `fleet_upgrade`, now with 12 hosts, `fleet_large`, `fleet_networks` and `fleet_operations` | Pass. `fleet_networks` ran only on an earlier commit |
| `fleet_schedules 64 100 1` | None breaks a promise |
| `fleet_schedules --lives 24 1200 1000` | **7 schedules break a promise, against 4 before.** Seed 1705 has the only false resets, and had them before. Seeds 1103, 1179, 1181 and 1354 have new late errors, of up to 3.3 s. Their causes are not known |

Not run: `fleet_crashes`, `chaos`, the other scripts, anything under QEMU, the sanitizers, clang-tidy, and many real agents.

These tests were changed, and somebody else must check them.

| Test | Change |
|---|---|
| The fixture `Observers` | It waits 0.6 s after connecting. **That is weaker.** Without the wait, two of its tests fail by the first loss below, which `following_test.cpp` keeps as an expected failure |
| `test_large_fleet.py` | It wants under 1,200 records where it wanted all 40,000. Its stand-ins tell only what a home or a follower hears |
| The simulation | News and a new agent's suspicions reach only the VMs that have connections, as in the Sweeper |

## What it loses

- A host that is cut off within 0.5 s of its first connection to an address cannot tell a dead VM from a paused outsider. The error comes when the cut ends. Only a whole directory avoids that.
- `vm arrive` with no `vm depart` before it may not know the VM's tenant, and then takes the default. It should ask the homes and wait.
- `fleet retire` may not know that a host which still answers has VMs. It should ask that host's homes, which needs an index by host.
- Each peer outside Nearwire costs about 40 packets of lookups, by reasoning. A list of the prefixes that hold VMs would spare most.
- A VM under QEMU can make its host follow 250 more addresses each second without end. That needs a cap.

## Wrong guesses

- We planned that keepers hold each host's list of followers. It is not needed while alarms go to every host, which costs each a few packets for each failure and keeps any third host as a witness.
- A follower at first followed each next owner too. Not doing so took 50 hosts from 366 packets to 351. Ending leases at a death then took 397 at 200 hosts to 379 at 250.
- Records that a judge fetched to check a sighting were passed on as news, at about 500 packets a second in a host's crash.
- `Overloads.OneThatAShortCutStartsEndsWithNoVerdict` failed, and we blamed the lookups. But the old code had false verdicts with seven seeds of eight, and the test has the eighth. With following it was all eight, two with false resets.
  They came in the last rounds before the agents knew themselves overloaded. Verdicts among many doubts now wait while doubts turn out wrong or two witnesses are overloaded. That leaves two seeds of 16, and no reset. The change stands alone.

## What remains

1. Trace the four late schedules, and play more at 8 and 64 hosts. Close the last four losses above, and have a tester check the whole with more than eight real hosts.
2. Simulate 5,000 hosts on a quiet machine. The set-up sweeps every new record, since it comes within `kGapMemory` of the boot. Waiting that out should shorten it.
3. Learn a VM's peers at the handshake, in place of the census. That should bring the cores under the goal.
4. Stop greeting every host. That is why a restart of all still costs each host 12,000 packets at 1,000, and we have no reason to think that 1,000 real agents now form in 10 s.
   The greeting also tells followers that an agent is new, so only an agent that its neighbours have known before needs it. A cold start could make its sessions on demand.
5. **`src/agent/fleet` has 11,200 lines, against 10,500 before and a goal of 6,500.** `check/`, `witness/` and the code for this host's own VMs are 6,100 by themselves, so no protocol can meet that goal alone. The rules for single connections would have to go or be rewritten.
