# A thousand real agents

**On one machine of 32 cores, 1,000 agents now form a fleet in under 9 s. On 64 machines joined by slow tunnels, they do not hold.** There the fleet's own traffic keeps nearly every agent overloaded,
and a dead host's partners get no error. No byte was wrong. [The design](keepers.md) has the goals.

[The alarms](alarms.md) were built afterwards, to cure that.

## Why they did not form on one machine

We had blamed the protocol, and had modelled the cores. Profiles showed two other causes.

**The measuring program's network was the larger.** It put every host on one link with ARP off, in the belief that this keeps them out of the table of neighbours, which all namespaces share.
But each peer still takes an entry. A million of them passed through a table of 1,024, under one lock, and the fleet's threads waited for locks in over 60% of all samples.
Each end of a link now has one permanent neighbour. The table had probably also dropped packets, and spoilt [the earlier runs](overload-of-the-fleet.md#1000-agents).

**Supervisors killed workers that only waited for a core.** A starting agent takes precedence, and starves those that are ready. Each successor then costs about 0.08 CPU-seconds, and greets every host again.
A missed heartbeat no longer counts if the worker is runnable and has run for under 50 ms since the last miss. The supervisor gives it precedence instead. A worker that spins is still replaced, in 1.8 s in one trial.

| Agents and cores | Change | Result |
|---|---|---|
| 400 on 8, one run each | None | They form in 10.4 s, with 27 workers killed and 6,900 packets each |
| | The supervisor | 9.7 s, none killed, 5,200 packets |
| 1,000 on 32, three runs each | The supervisor, and precedence for the measuring program | They do not form in 30 s, and 540 to 1,180 workers are killed |
| | The neighbours too (9da66aa4) | Below |

The neighbours' change was not tried by itself.

| `measure_swarm.py 1000`, with no VMs | Three runs | Goal |
|---|---|---|
| A cold start | 8.8, 8.6 and 7.6 s | Met |
| All restart | 8.5, **11.1** and 7.9 s | Missed once |
| One host dies | All 999 verdicts by 1.44 s | Met |
| A cut into halves | **2 to 10% of the verdicts in 10 s,** at about 3,000 packets a second each | Missed |
| It heals | 8.2, 7.0 and 6.0 s | Met |
| False verdicts | None | Met |

Supervisors still killed 23 to 40 workers in each run, which was not traced. In a profile of one agent's start, 30% went to reading the kernel's BTF and over 20% to listing the machine's processes. Neither was changed.

## The question for many machines

Do 1,000 agents that share few cores, with VMs and traffic, stay calm through a restart of all and a cut into halves? On 32 cores the cut takes every core, so one machine cannot say.

`tests/fleet/measure_machines.py` ran at about 018520e9 on 58 to 64 virtual machines of 4 cores, with an MTU of 1,500. Each machine's packets pass through one thread of a tunnel, and many lost 30 to 60% of their cores to their hypervisors.
Every VM keeps three lasting connections and a stream of brief ones, and checks each byte. A tenth of the VMs are replaced each minute. All workers are killed at 100 s, and one host crashes at 120 s.
At about 150 s the halves are cut apart for 20 s, and at about 190 s a machine is destroyed. The record ends at 210 s. The machines also ping each other, and a *gap* is 0.5 s with no answer.

Each column is one run. The third leaves out the slowest machine of the first two. The last has that machine, and `fleet.directory_hosts` of 16, so that its agents follow too.

| Agents, and VMs on each | 1,024 of 4 | 1,008 of 1 | 1,020 of 1 | 248 of 4 |
|---|---|---|---|---|
| The median machine's agents reach 95% of the hosts | 43 s | 21 s | 87 s | 1.5 s |
| The same after the restart | Over 20 s | Over 20 s | Over 20 s | 1.4 s |
| Agents that are overloaded at 95 s | 957 | 985 | 997 | 8 |
| Gaps | 40,406 | 28,209 | 18,654 | 5,962 |
| Verdicts on living hosts, with no gap of 1 s | 22,353 | 7,582 | 20,124 | 29 |
| Errors for VMs' crashes; those after 2 s; the slowest | 5,978; 231; 91 s | 1,701; 49; 32 s | 1,840; 30; 72 s | 1,784; 49; 65 s |
| Partners of those with no error by the end | 17 | 0 | 1 | 3 |
| The crashed host's partners | 4 errors by 48 s, **28 with none** | **8 with none** | **6 with none** | 30 by 1.98 s, 1 with none |
| The destroyed machine's partners | **478 with none** | **106 with none** | **129 with none** | 140 by 1.52 s, 2 with none |
| Ends across the cut: reset, with the median delay; kept | 1,378, 23 s; 9,630 | 344, 21 s; 2,516 | 339, 20 s; 2,636 | 3,624, 1.6 s; 51 |
| Living connections' ends that were reset after a gap of over 1 s | 32 | 0 | 0 | 0 |
| Other false resets, wrong bytes or false ends of file | 0 | 0 | 0 | 0 |
| Ends that finished in order | 882,297 | 247,636 | 241,319 | 271,269 |

The judge named two false resets in the first run. Both crossed the cut while it lasted, which only the far machine's pings had recorded. The count of verdicts can have the same error.
In the last run, the late errors for VMs' crashes that we looked at nearly all lay across the cut, or had an end on one of four machines. A first try of the third run was stopped, because one machine had begun 10 s late. It was overloaded too.

**The gaps are the fleet's doing.** As a control, the machines of the third run had the same traffic, with 58 separate fleets of 17 agents. They had 4 gaps in 130 s, where the one fleet had had 15,151.

## What keeps the fleet overloaded

1. **Every host probes a host that is in doubt.** So a slow machine with 16 hosts draws tens of thousands of packets a second, by reasoning, which keeps it slow. The least ration of an overloaded agent does not help, since all agents spend it on the same hosts.
   In the churn, over 90% of the verdicts were on hosts of two machines. With the slowest machine left out, two others took its place.
2. **A few slow hosts overload everybody.** Agents with counters added each held 20 to 30 doubts about hosts that they did not observe, while their own observed hosts answered in time. Most signs of overload were doubts that had waited for the agent's own ration.
3. **An overloaded agent resets nothing for a silent host.** It gives its verdict after 10 s, and then waits for a review that never comes. That is what kept the living connections. It also greets one host at a time, so the fleet never finishes forming.

The first two tries had the same three seeds for all, as the manual advises, and were stopped after about 105 and 70 s. In the second, 84% of 2,188 verdicts were on the first seed's machine. The first three runs above gave each machine seeds of its own. The fourth did not.

`Overloads.OneRackThatKeepsStallingOverloadsTheOthersAndHoldsUpTheirErrors` shows the second and third with 80 simulated hosts, as an expected failure. A steady delay of 0.8 s does not.

| Option | Outcome |
|---|---|
| Narrower signs. A doubt is timed from its first probe, and in an overload one about an unobserved host counts only if that took one probe | Worse, in one run of 1,003 agents. They left the overload and fell back every few seconds, and sent four times the packets in the churn. Late errors for VMs' crashes rose from 1.6% to 6.5%, and the dead hosts' partners still had none |
| Only a host's observers, and hosts with connections at stake, probe it. The rest take their word | Not built. It removes the first cause, and changes who may give a verdict |

## Wrong guesses

- We took the stalls for the machines' own, until the control ran.
- We expected that more cores for each agent would be enough. The agents had cores to spare, and the tunnels did not.

A real network card takes far more packets than these tunnels. Whether 1,000 hosts hold on such links is still not known.
