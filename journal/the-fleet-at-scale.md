# The fleet with real agents, and across real links

**1,000 agents do form a fleet.** The failures below were [the measuring program's](a-thousand-agents.md#why-they-did-not-form-on-one-machine). The storm's cure is [the alarms](alarms.md).

## What 32 cores showed

`tests/fleet/measure_swarm.py` ran on 32 quiet cores, once for each row. No run had a false verdict, and an idle host had 184 packets a second.

| Agents | All reach all | One host dies | A 25th of them die |
|---|---|---|---|
| 250, before the changes below | 1.6 s | | All 2,400 verdicts in 1.22 to 1.45 s |
| 500 | 3.7 s | All 499 in 1.32 to 1.42 s | All 9,580 in 1.32 to 1.54 s |
| 1,000 | **Not in 45 s,** before or after | | |

So the [734 of 864 verdicts](membership.md#results) of 150 agents very likely came from their two busy cores.

A joining host used to hail all that a roster named, and repeat that at each tick. It now hails 16 at a time. We expected that to let 1,000 start together, **and it did not.** Its gain by itself was not measured.
The cause was not traced. We suspect the one seed, which sorts its roster and sends it in 18 datagrams for each host's sync at each tick, and the storm below.

`measure_crowd.py 1000 110 200` ran twice on eight quiet cores. A join took 1.49 and 1.64 s, a VM's crash gave its error after 0.21 s at most, and 110 departures took 0.45 and 1.15 s.
The build before these changes joined in 1.50 and 1.80 s, so the earlier 1.9 to 3.1 s came from busy cores too.

## The question for several machines

On one machine a packet is delivered inside its sender's system call. So no burst of alarms meets a queue, no kernel's answer is late, and the VMs' traffic takes nothing from the probes.

When a loaded machine of 40 hosts is destroyed or cut off, do the alarms and their answers, on links that the VMs also use, make an error late or reset a healthy connection?
And does the p99 of the healthy connections stay within twice the usual meanwhile?

Four machines are the fewest that can say: one is destroyed, one is cut off, and two have healthy connections with each other throughout.
The first try found a storm. Whether its cure holds on the real links was a second question for four such machines.

## The storm

The machines had eight cores and an MTU of 1,500. Their links were tunnels that used those cores, and delivered 5,000 to 28,000 packets a second while the cores were full.
**With 40 hosts on each and no load, the agents took every core from the start, and had not calmed down after a minute.**

Loss brings repeats, probes and alarms, and those bring more loss. The simulator shows it with 60 hosts in four racks, whose links drop what is beyond 400 packets a second for each host.
After a partition of 3 s, these were the packets a second that a host offered to its rack's link. An idle host offers 71.

| Code | Packets | Calm again |
|---|---|---|
| Before | 5,000 | Not in 7 s, with no decline. With links of 700 it was |
| One budget for the tries through third hosts, which each unanswering host used to have for itself | 2,900, with links of 300 | Not in 7 s |
| Also seven in eight repeats and probes left out, past 1,000 packets a second | 1,400 | Not in 7 s |
| **Also the forwarded copies of probes, past 300 a second from its ticks, but never news** | 1,200 and falling | After 6 s. With links of 300, not in 7 s |

A host that is near a verdict is still probed in full.

**That is not enough for 40 hosts on one such link.** They still offered 2,700 packets a second each, took 65 to 100% of the cores, and judged living hosts silent. So the question is unanswered at that size.
A cure must lower the traffic until the loss ends, and give no verdict meanwhile. Probes of hosts that others vouch for, and alarms to everybody, would have to follow that rate too.

## With 32 hosts

`tools/lab/fleet_faults.py run --hosts 8 --vms 8 --lab-up 12 --seconds 50 --rate 1500 --pace 20 --local-share 0.98` ran once on each build. In the first it kept 30 to 65% of the cores busy.
One machine was cut off for 0.6 s and later for 5 s, and another was destroyed.

| | Before the budgets | With them |
|---|---|---|
| After the cut of 0.6 s | Gaps of up to 1.6 s in that machine's links, for the 8 s until the next cut | No gap |
| Partners of a crash | 78 | 76 |
| The slowest error; with second faults | 1.46 s; 1.85 s | 0.22 s; 2.33 s behind a queue of 1.3 s |
| Wrong bytes, needless resets | None | None |

`fleet_load.py --watch` ran one host on each machine, with 12,000 connections and 3,000 requests a second. With one call in 10,000 remote, a second's p99 was 1.1 to 6.5 ms before the other machine was destroyed,
and 1.4 and 1.5 ms until its errors. With a tenth remote on three machines it was 16 to 30 ms before, and **0.7 and 0.9 s in the second of the errors**. We take those for requests that waited behind calls to the dead machine. That was not traced.

## Two faults of the new membership

**A cut that spares just the hosts that a judge observes** kept every alarm from it. A host that has had an alarm asks one more witness in each round anyway. That is now one of its own observers, so the doubt travels back along the ring with no more packets.

**A standby behind a queue** lost its connection in 51 of 400 directed schedules.

- In 46 its host had been judged silent, since its agent was cut off, and nobody looked for the traffic that filled its queue. A VM that may be on any host now has the verdicts of the last 10 s reviewed, and witnesses listen again.
- In 5 the standby had begun within 30 ms before the reported death, so its socket counted as one that was there at the death. That rule now needs a next owner that began after the death.
  Waiting for the standby's host instead took the broken schedules with `--lives` from 87 to 95, and was not kept.

None of 400 now fails. A queue that begins within 35 ms of the report still resets a connection that has heard nothing since, which looks the same as the dead VM's.

Each cell has the schedules with a false reset, a late error and a missed death, on the seeds of [the last entry](membership.md#schedules).

| Schedules | Before | With those fixes | With the budgets too |
|---|---|---|---|
| 100,000 of 3 hosts | 0, 16, 0 | 16 in all | 0, **18**, 0 |
| 40,000 of 3 with `--lives` | 2, 81, 4 | 86 in all | 2, 80, 3 |
| 10,000 of 8 | 0, 4, 0 | | 0, 4, 0 |
| 1,200 of 20 with `--lives` | 0, 1, 0 | | 0, **3**, 0 |
| 500 of 64 | 0, 0, 0 | | 0, 0, 0 |

The four new late ones are old weaknesses that other luck brought out. Each was played again with the same seed for its faults, and with many for its losses, delays and clocks:

| Schedule | Plays | Broke a promise at a5e49123 | At ae7360b8 |
|---|---|---|---|
| 92041931 | 400 | 129 | 149 |
| 92061539 | 400 | 298 | 285 |
| 96000522 | 30 | 20 | 25 |
| 96000646 | 60 | 11 | 4 |

None of those plays had a false reset. Why they are late was not traced.

## Not done

- **5,000 simulated hosts still do not finish.** A large fleet now boots on eight threads. A run was stopped at 6.4 GB after five minutes of CPU time, which suggests 25 such minutes for the boot alone.
  At 400 hosts and 20% loss the boot was only a seventh of the time. One schedule of 2,000 hosts, with host crashes and no loss, kept every promise, and took 6 minutes of CPU time and 5 GB.
- **The code did not shrink.** Five rules of `placing.cpp` and `sightings.cpp` were each switched off in turn. Without `check_placings` or `pass_on_late_news` a directed test fails.
  Without `correct_placings`, `remind_of_adrift_vms` or `tell_of_adrift_vms` one of the kept schedules breaks a promise again.
- A soak of two dense hosts reset a restarted VM's new connection, 1.4 s into a migration's pause, just after its host had rebooted behind a queue.
  We guessed that its announcement waited behind that host's backlog, but 120 simulated schedules of that shape kept the connection. It is open.
  The logs show that the partner's agent reset it, while it did not hold that host for silent. That host's worker was killed 0.6 s after it had admitted the VM.
  160 simulated plays with the soak's own times, both kills and 110 VMs a host kept the connection too, at a5e49123 and at ae7360b8.
- In a later such soak, two VMs crashed while their agent was paused, and three errors came 3 to 5 s after it went on. The budgets are not the cause: with one other host, a tick sends far fewer than the 30 packets that they allow.
  That agent logged the deaths only after 0.95 s, behind some 30 departures. The rest is unexplained. With the same faults, 100 idle VMs and 77 migrations at once, the slowest errors took 0.6 to 0.8 s at a5e49123, and 0.6 to 1.1 s at ae7360b8.

## The simulated schedules

The manual had these results until the fleet's figures were measured again.

[Scale](figures-of-0.5.0.md#the-manuals-figures) has the costs and times of a large fleet. When a host's cores are overloaded, errors can take over 2 s.

`build/tests/bin/fleet_schedules [--lives] HOSTS COUNT` plays the protocol against up to five random faults at once, on a simulated network. With `FLEET_FOLLOWS=1` more than eight hosts count as a large fleet.
Its referee excuses partitions and most of the second faults above, but not a paused partner or a third host's queue. **A few schedules still break a promise.**

| Hosts | Schedules | With a false reset | With a late error | With no error by the schedule's end |
|---|---|---|---|---|
| 2,000, with no loss | 1 | 0 | 0 | 0 |
| 1,000, before the last changes | 3 | 0 | 0 | 0 |
| 64 | 500 | 0 | 0 | 0 |
| 8 | 10,000 | 0 | 4 | 0 |
| 3 | 100,000 | 0 | 18 | 0 |
| 3, with `--lives` | 40,000 | 2 | 80 | 3 |

A schedule of 5,000 hosts does not finish. [The journal](the-fleet-at-scale.md) has the runs.
