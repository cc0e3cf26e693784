# When the fleet's own traffic is the overload

**[Alarms that hosts pass on](alarms.md) have replaced this design.** And 1,000 agents do form a fleet: [the measuring program was at fault](a-thousand-agents.md#why-they-did-not-form-on-one-machine).

## The problem

[160 hosts on four machines](the-fleet-at-scale.md#the-storm) overloaded their links and judged living hosts silent. `Simulation::racks` now gives each rack a link with a packet rate and a queue.
Rates below are packets a second for each host. An idle host offers 71. With 80 hosts, links of 200 and a queue of 0.3 s, a cut of 0.6 s left each agent sending 1,800 after 15 s, with 11 false verdicts.

These fed on themselves:

- An inquiry makes its witness probe. If that probe is lost, the witness inquires too.
- Two failed neighbours made a host probe everybody, and each new doubt was an alarm to everybody.
- A host that answers late is probed at each heartbeat, by all who have doubted it.
- A lost datagram was copied through half of the fleet, since any host that had lately been heard counted as hidden behind a cut.
- The budget of 300 packets spared bursts, alarms and every host near a verdict, and held no verdict up. It is deleted.

## The design

`many_doubts.cpp` has the table. With over eight lasting doubts, hosts are probed in turns and six witnesses are asked a round. While some of many pressed hosts come back, the rest are not judged.
After four rounds of wrong doubts an agent is *overloaded*. It sends an idle host's probes and a ration that grows only with prompt answers, raises no alarm, and says so as a witness.
A host that only a roster has named is hailed, and not probed for 10 s. A fleet of up to nine hosts does none of this.

| Tried | What happened |
|---|---|
| The overloaded state alone | 80 hosts calmed in 4 s. At 160 it came too late, after 2,600 false verdicts |
| Thinning each of many doubts from its second round | A plain 20% loss overloaded all of 300 hosts. The second round's burst sorts out random loss, and stays |
| Only late echoes as signs | Too few arrive in a storm. It never ended |
| Any answer as a sign | A cut in one direction, or a host's own queue, counted as overload, and errors took 8.5 and 4.6 s. Both are now recognised |
| Any witness that hears most of the many as proof of such a cut | In a flood everybody hears everybody. Only one that misses few itself counts |
| No verdict at all in an overload | A dead rack brought the overload back for ever. A host that nobody has heard for 10 s is now judged, and its connections wait for a review |

160 simulated hosts in four racks, one seed each, before the last two small changes. Each cell has the time until calm, the false verdicts and the false resets. The last column has the slowest error.

| Link, queue | A cut of 0.6 s | All start within 0.5 s | A rack dies |
|---|---|---|---|
| 400, 50 ms | 5 s, 0, 0 | 6 s, 15, 0 | 8.5 s |
| 400, 0.5 s | 6 s, 6, 0 | 9 s, 0, 0 | 8.1 s |
| 200, 50 ms | 6 s, 0, 0 | Not in 10 s, 27, 0 | Over 10 s |
| 200, 0.5 s | 7 s, 84, **2** | Not in 10 s, 0, 0 | Over 10 s |

On the earlier seeds, no schedule had a false reset or a missed death. None of 500 with 64 hosts was late, 4 of 10,000 with 8 were, as before, and 1 of 1,200 with 20 and `--lives`, against 3.
The design was tuned on the first and the last of those. The schedules of 3 hosts were not played again.

## The questions for other machines

1. 1,000 real agents did not form a fleet within 45 s on 32 cores. Is that the same collapse, and do they form now? One machine of 32 otherwise idle cores can say.
2. Do 160 hosts on four machines, whose tunnels use the same cores, now calm down with no false verdict, also after a short cut? The simulator's links never stall and take no CPU time, and one machine has no links.
   Four machines of eight cores are what failed.

### 160 hosts

Each machine ran `nearwire lab up --hosts=40 --vms=2 --mtu=1450 --machines ...`, once on each build. There was no load, so verdicts were counted and not resets.

| | Before | Now |
|---|---|---|
| Cores in use after the start | Over 60% after 20 s | 5% after 6 s |
| Verdicts on living hosts at the start | 3,544 | 5, by one host while its machine's lab was coming up |
| A first cut of 0.6 s | | No verdict, no overload |
| A second | | No verdict, but 20 to 40% of the cores for the 12 s until the next cut |
| Then a machine is cut off for 12 s | | All verdicts in 1.2 to 8.6 s, and one false one. Calm 10 s after it healed |

Hosts that others have long vouched for have since been probed a quarter as often. That was not tried on real links.

### 1,000 agents

**They still do not form.** By the last sample 716 agents had been ready, 694 had become overloaded, and 295 workers had ended, with 4,022 reports of a hung worker. Since the sample before, the kernel had taken 86% of the cores.
We take it that the fleet's threads, at a niceness of −20, and the kernel's forwarding starve the main threads, so that supervisors kill them and each successor joins anew. That was one run, with no profile.
Each agent has 0.03 cores there, and a real host's does not share its cores with 999 others. The bound that has been shown stays 500.

## What is still wrong

- **A cut and a queue add up.** The alarms about a cut fill the link's queue, and nothing crosses until it has drained. That looks like a longer partition. A cut of 0.6 s cost 2 connections with links of 200 and a queue of 0.5 s,
  and all of the rack's with a queue of 1 s. With links of 400 it cost none.
- 80 agents that restart in the same millisecond, on links of 150, are not calm after 30 s. Spread over 0.5 s they are after 14 to 19 s. On links of 50, two agents give false verdicts in 30 s.
  Neither cost a connection. `overload_test.cpp` expects both failures.
- When 12 of 300 hosts died at 20% loss, one host's errors took 2.15 s.

## The goals that are missed

| Goal | Bound | Cause |
|---|---|---|
| 1,000 start in 30 s | 500 real agents | Above |
| A rack's errors in 2 s | 8.6 s on those tunnels. On simulated links of 125, over 40 s | Its alarms overload such a link, and verdicts then wait |
| `fleet_schedules` finishes 5,000 hosts | 2,000 | Every pair of hosts has a session, so one process holds 25 million, in over 31 GB |
| No more late schedules than 0.4.0's 15 | 18 in 100,000 | [Old weaknesses that other losses bring out](the-fleet-at-scale.md#two-faults-of-the-new-membership), still untraced |
| Fewer than 7,115 lines | About 8,940 | The check of connections has 3,180. Each rule that was switched off broke a schedule or a test, and only the budget could go |
