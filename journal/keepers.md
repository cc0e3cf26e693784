# An agent whose cost follows its own host

**In a fleet of more than 256 hosts, an agent knows only the addresses that it has, follows or is a home of.** Smaller fleets keep the whole directory. Most goals are still missed: see [the table](#the-goals). [A tester](testing-the-keepers.md) found no broken promise with up to 30 real agents.

## The problem

Every agent held a record of every VM, and each change went to all.

| Cost for each agent | Measured | Reasoned for 5,000 hosts |
|---|---|---|
| A tenth of the VMs replaced each minute | 146 packets a second at 200 hosts | 3,700 |
| Memory | 60 MiB at 1,000 hosts, and 128 at 2,500 | 240 MiB |
| Its restart | 6,900 packets at 100 hosts | Over 200,000 |
| A cold start | 390 agents on four cores had not formed after 214 s | |

## The options

The second and third were not built.

| Option | Why not |
|---|---|
| Keepers: a host leaves its addresses with its observers, who tell all when it dies | A prototype of 182 lines idled at 176 packets a second among 5,000. But it sends each VM's death to every host, which is 917 a second |
| Flood a hash of each changed address in batches, and fetch records on demand | It needs no steady census. But its cost still follows the fleet, and a flood must cross several hops within 0.4 s under loss |
| Follow an address only at its homes | A cut rack loses its homes, though both ends of a connection are inside it |
| Follow it at its owner's host, and find that through its homes, in any fleet of more than eight | Following costs 175 to 195 packets a second, a census and [some errors' time](#what-following-loses). The whole directory costs 0.73 packets for each host of 110 VMs, so it is cheaper up to about 250 |
| **The same above 256 hosts** | Chosen. `fleet.directory_hosts` moves that limit |

## What is built

`homes.hpp`, `outbox.hpp`, `following.cpp` and `publishing.cpp` in `src/agent/fleet` each begin with their rules.

- Each datagram says whether its sender takes all or follows, so there is one protocol with two kinds of reader. An agent of 0.5.0 takes all. An agent changes only once, to following, and its peers then start over with it.
- A hash gives each address eight *homes*. A census every 0.4 s finds each VM's peers. The host *follows* each at its owner's host, under a lease of 30 minutes. It asks the homes while it has no record, or the owner's host cannot tell.
- A VM in transit may land anywhere. So departures, checkpoints and arrivals still go to every host, as do pauses and retirements.
- `fleet retire`, and an arrival whose run is not on record, ask every host once. The command gets the answer "busy" meanwhile, which every client already repeats. That replaced a rule by which each host gave up a retired host's VMs.
- A new agent is told of its own VMs by their homes and followers, who also follow them again. So no list of followers is stored, and the files' formats are unchanged.
- A host's records are a sample of the fleet's addresses. A peer that is near none of them gets one lookup at two homes, for 4 packets in place of 16. Such peers have their own turns and their own cap in each VM.
  A list of prefixes would spare all four, but a prefix that went missing would hide crashes.

## The goals

| Goal | Result |
|---|---|
| 1,000 real agents form within 10 s | Met on 32 shared cores, in 7.6 to 8.8 s. **Missed** on [64 machines with slow tunnels](a-thousand-agents.md) |
| Those in churn, a restart of all and a cut, with every error in 2 s | **Missed** on those machines. The simulation has [up to 1,000 hosts](#figures) |
| One agent among 5,000: 400 packets a second, 0.02 cores, 32 MiB | **444 packets and 0.069 cores,** in 16 MiB. Idle, it takes 182 and 0.017 |
| 6,500 lines | **11,300,** against 10,500 before. See [The rules for single connections](#the-rules-for-single-connections) |

## Forming

This is what we tried before [the causes](a-thousand-agents.md#why-they-did-not-form-on-one-machine) were known.

`measure_swarm.py 1000` starts real agents with one seed and no VMs. It ran three times on each of two builds, on 32 cores. **None formed within 30 s.** The seed gave no status by then.

| Build | Packets for each host |
|---|---|
| With the whole directory | 22,000 and 28,000. One run hung |
| With following, a greeting of four packets in place of seven, and no probes of the hosts that a roster lacks | 23,000 to 32,000 |

We had blamed those probes, and the seed's rosters. That was not enough. [A model of shared cores](alternatives/shared-cores.patch) then showed such a storm in the simulation. It gives each agent a turn of 3 ms, and charges 15 µs for each datagram sent or read.
The greetings fill every core, so answers take over a tick. A late agent then counts as mute. That brings repeats at each tick, copies through up to half of the fleet, and a roll call of all hosts. The seed gets one turn like any other, and its backlog never ends.

| 400 hosts on 5 modelled cores | All reach all |
|---|---|
| As in the second row above | 222 after 11 s, and falling into overload |
| After an answer of over 10 ms, the next greetings wait for a tick | 398 after 12 s |
| While hosts keep coming: fewer repeats, no roll call of all, and one sync a second | All after 4 s |
| Both | All after 4 s, with a third less backlog at the seed |

Both are built, and what holds no news takes no bridge meanwhile. In the model 1,000 hosts then form in 6 s on 32 cores, and in 7 s on 20, and each sends about 2,200 datagrams.
**One run of 1,000 real agents with those changes did not form either.** It printed nothing before it was stopped at 115 s, and had used 1,030 CPU-seconds, like the storms before. A fleet that forms is reported at once, and a failure only after the clean-up.
So the model lacks something. It has no supervisor that kills a starved seed, no cost for the kernel's locks, and only a guess at what an agent's start costs. The next run should have a profile and the seed's log, at 600 to 800 agents.

**Every agent still greets every host.** We did not build sessions on demand, for these reasons.

- With 110 VMs of 20 random peers, a host needs 89% of 1,000 hosts as partners and 58% as homes, which is 95% together. At 5,000 it is 46%. Only a host with few VMs would gain much.
- The greeting is also how the fleet learns of a new host, and how followers learn of a new agent. Each would need a mechanism of its own, and every first alarm would wait for a handshake.
- One real agent greeted 5,000 stand-ins in 0.4 s.

The short greeting was also tried in fleets of 18 to 256. It did not end the storm of `Overloads.AgentsThatStartTogetherKeepEveryConnection`, so they greet as before.

[Profiles later showed](a-thousand-agents.md) that the kernel's table of neighbours and the supervisors were what the model lacked.

## Figures

`measure_crowd.py 5000 110` has one real agent with 110 VMs among stand-ins. Each VM has 20 real connections to their addresses. In the churn its own VMs and their peers are replaced too, and each peer's address is used again at once.
It ran once on 8 cores of a machine whose other cores were busy. The figures are the whole worker's, and packets count in both directions.

| | Packets a second | Cores | MiB |
|---|---|---|---|
| Idle | 182 | 0.017 | 13 |
| Churn | 444 | 0.069 | 16 |

With no connections the churn had taken 0.016 cores. So the miss is the cost of this host's own connections, and not of the fleet's size. A second run had a profile.

| Share of the worker's time | Idle | Churn |
|---|---|---|
| The checks' schedule, which reads 110 VMs' `/proc/net/snmp` every 0.4 s | 52% | 22% |
| The fleet's thread, with the kernel's delivery of what it sends | 40% | 35% |
| Listings, sweeps and the admission of VMs | 0 | 40% |

No function took over 5% in the churn, and switches between threads took 13%. A census cannot be rarer than every 0.5 s and keep the 2 s. Only news of each handshake from the kernel could replace it.

A later profile was as flat. An index of departures took the search of the directory from each tick, and its lookups are now 0.2% of the idle samples. The checks' timer is also woken less often.
Neither shows in the totals. One profiled run each gave 438 packets and 0.081 cores before, and 434 and 0.088 after. An idle agent already takes the goal's 0.02 cores.

`fleet_measure HOSTS VMS` simulates every host. These are single runs of an earlier commit, in which all followed.

| Fleet | Event | Packets a second | Slowest error |
|---|---|---|---|
| 64 and 250 hosts of 110 VMs | Churn | 359 and 379 | 0.22 s |
| 100, 200 and 1,000 of 10 | Churn | 198, 199 and 202 | |
| 250 of 110 | A host crashes | 2,235 in the worst second, and 382 in the third | 1.42 s |
| 250 of 110 | All agents restart | 12,382, and 453 in the tenth | 1.35 s |
| 1,000 of 10 | All agents restart | 12,147, and 208 in the tenth | 1.33 s |
| 100 of 10 | A cut into halves | 1,756, and 259 in the tenth | 0.20 s, within a half |

None had a false reset, a late error or more verdicts than were due. 5,000 simulated hosts need 25 million sessions, and that run was stopped after 17 minutes.

## The schedules that broke a promise

One play of a seed says little. So each was played again with the same faults, and other losses and clocks. The cells count the plays that broke a promise.

| Seed, with `--lives 24` | Before | Whole directory | Following | Cause |
|---|---|---|---|---|
| 1103 | 10 of 100 | 5 of 100 | 1 of 30 | The judge was cut off. A VM's last packets from before that were sighted late, and counted as a host that was coming back, which held all verdicts for 1.4 s. They no longer count |
| 1181 | 23 of 100 | 1 of 100 | 0 of 30 | Behind a cut in one direction, a question took the bridge only while an update was unacknowledged. It now does while probes go unanswered too. Without that it was 43 of 100. The same rule for every datagram kept the storm of `SharedLinks` going |
| 1179 | 0 of 30 | 0 of 30 | 8 of 30 | As a cut of five hosts heals, their doubts end over several rounds. The judge takes that for an overload, and waits 1.5 s. Why that happens only with following is not known. Three changes to the signs of overload did not help |
| 1354 | 5 of 30 | 5 of 30 | 15 of 30 | Two partial cuts and 20% loss. By reasoning, news of the next owner must go to its homes, the last owner's host and then the follower |
| 1705 | 30 of 30 | 30 of 30 | 30 of 30 | The only false resets. A VM lands unannounced on a host behind a queue. Another VM of that host has died, the news waits in that queue, and its address has an unannounced next owner elsewhere. That one's answers to pings vouch for the host, which then seems to have no queue |

Without the rule that a VM's answers vouch for its host, 1705 has no false reset in 10 plays. But by reasoning, errors would then wait 10 s whenever some host's agent is cut off. It is within the manual's limit on unannounced VMs.

These ran with that wider rule for bridges.

| Schedules with `--lives`, from seed 1000 | Before | Whole directory | Following |
|---|---|---|---|
| 600 of 24 hosts | 2 break a promise | 3 | 1 |
| 6,000 of 3 hosts | 14 | 15 | |

Only seeds 5559 and 6330 of 3 hosts had false resets.

### Their causes

Each was then traced, and fixed in 66513978. The last argument of `fleet_schedules` gives the number of replays. Two counts are for the whole directory and for following.

| Seed | Plays that broke a promise, before | Now | Cause and cure |
|---|---|---|---|
| 5559 | 89 of 200 | 0 | A new agent reported a death late, and reset a standby's connection after 0.2 s, while the news of that standby was finding a bridge. The quick reset now waits, for about a second, while a living host is behind |
| 6330 | 200 of 200 | 0 | A standby's silence in a migration was excused while the judge was cut off, and counted all at once when it arrived. The questions now begin anew |
| 1705 | 30 and 30 of 30 | 0 of 100, and 0 of 30 | A next owner's answers to pings vouched for the last owner's host. They now count only once the oldest connection has answered too, which left 6 of 30. A dead VM's last answers, out of the queue, had done that. So they also do not count while the host answers late |
| 1179 | 0 and 8 of 30 | 0 | Hearsay ended the first silences after a cut, so the agent did not hurry to probe the rest. They came back in turns, which looked like an overload. The signs were never at fault |
| 1354 | 4 and 12 of 30 | 0 | Our reasoning above was wrong. A death that is reported after the next owner's start outranks nothing, and is sent in front of that owner's record. A host that learnt both at once dropped it. It is now read again afterwards |

Sending that death after the record also cured 1354. But a receiver would take it for the sender's last word, and by reasoning correct it for ever.

30,000 more schedules of 3 hosts, from seed 100,000, then showed three more causes.

| Seed | Cause and cure |
|---|---|
| 103510 | A paused VM took its own silence for that of an unannounced next owner. A connection that is younger than the death now needs a link to be judged |
| 102499 | A dead VM's host and a next owner of unknown age overruled each other every 4 ms for ever, and no partner got an error. A dead VM's defences now run out |
| 110746 | A death from an earlier boot replaced a later one. The later is now defended |

**These remain,** as expected failures in `second_faults_test.cpp`.

| Seed | Breach | Cause |
|---|---|---|
| 115176 | A false reset | The next owner is unannounced, and paused for over a second |
| 129472 | A false reset | The VM is in a blackout of 2.2 s, while its host's agent and the judge's have both been cut off |
| 105818 | Missed deaths | A VM dies unannounced. Its last packets leave a queue after a next owner with a firewall has come, and pass for that one's |
| 505594, 509231 | False resets | An agent loses its files, and dates the last owner's death after the next one's start. A queue then holds up that one's answers |

The last row is from 15,000 schedules of 3 hosts that nothing was tuned on, from seed 500,000. **There the fixes show little.** 33 broke a promise before and 36 after, with 2 false resets each, 2 and 0 missed deaths, and 144 and 153 late errors.
300 of 24 hosts that follow had one late error each. The late errors that remain were not traced.

## What following loses

- A host that is cut off within 0.5 s of its first connection to an address cannot tell a dead VM from a paused outsider. The error comes when the cut ends. Only a whole directory avoids that. `following_test.cpp` keeps it as an expected failure.
- After a rack's death, `Overloads.ARacksDeathThatCausesOneGivesItsErrors` wants under 300 packets at the busiest host in one second. That swings between 264 and 306 in both kinds of fleet, and with following the test's second has 300 or more. So only fleets with the whole directory run it.

## The rules for single connections

We looked for one rule to replace the others: ask each socket in doubt for 1.1 s, and reset the silent ones. Six rules of `check/sweep.cpp` were switched off to come near that, over 2,000 schedules of 3 hosts with `--lives`.

| Off | Missed deaths | Late errors |
|---|---|---|
| None | 0 | 24 |
| All six, and the quick reset at a vacant address | 15 | 34 |
| The sockets that were there at a death | 2 | 28 |
| The word of the peer's agent | 12 | 17 |
| Strangers; the sample after a partition; the look at the link; the dead VM's remains | 0 each | 21 to 24 |

So two of them cannot go. The other four were each written for a fault of real kernels, links or outsiders that these schedules hardly play. We found no mechanism that covers those too, and deleted none.

## Wrong guesses

- We planned that keepers hold each host's list of followers. It is not needed while alarms go to every host, which costs each a few packets for each failure and keeps any third host as a witness.
- A follower at first followed each next owner too. Not doing so took 50 hosts from 366 packets to 351. Ending leases at a death then took 397 at 200 hosts to 379 at 250.
- Records that a judge fetched to check a sighting were passed on as news, at about 500 packets a second in a host's crash.
- `Overloads.OneThatAShortCutStartsEndsWithNoVerdict` failed, and we blamed the lookups. But the old code had false verdicts with seven seeds of eight, and the test has the eighth.
  They came in the last rounds before the agents knew themselves overloaded. Verdicts among many doubts now wait while doubts turn out wrong or two witnesses are overloaded. With following, that left two seeds of 16, and no reset.
- We took the late schedules for the price of following. Two of the four were as late with the whole directory.
