# Membership for 1,000 hosts

## The problem

Every host pinged every other each 0.6 s. At 1,000 hosts that is 6,700 packets a second in and out of each, against a goal of 200. In a doubt every host asked every other,
and tapped all its VMs. After a verdict every host passed the dead one's records on to every other. So one death cost the square of the fleet.

## The design

`src/agent/fleet/membership.hpp` has the tables of states and parts.

- **Eight observers** ping each host every 0.2 s. They are the working agents before it in one ring, in the order of a hash. Ordered by address, a rack would observe itself.
- **The alarm is an inquiry to everybody,** after 0.4 s of silence. The pings to all existed for a host that is cut off before an alarm reaches it. Such a host now counts from its own cut,
  so the alarm must come within 2 s − 1.4 s − 0.2 s. It was at 0.8 s.
- **Only the observers ask everybody.** A host with connections at stake asks them and 32 others a round. The rest probe once a round, and take the observers' word.
- **Two observed hosts that fail together** make a host probe the whole fleet once. That finds a host whose observers died with it, or are beyond a partition.
- **Only the observers pass a silent host's records on.**
- **A witness taps only VMs that get packets for no TCP connection,** as their counters show. It cannot do without: the UDP that fills a queue may be a host's only sign of life,
  and its receiver has no connection to say that it is concerned. Without taps [505 of 22,000 schedules had a false reset](the-directory.md#the-code-has-grown).
- **A host that answers late** is named to the fleet once, and is then pinged by all until it is prompt. A migrated VM and the news of it may be in its queue.

| Option | Why not |
|---|---|
| Eight rings, as in Rapid | With one, an agent that finds the next ones absent just looks further. So the last agent that runs observes everybody |
| Alarms down a tree | An observer must hear every witness anyway, since one host in 1,000 may be the only one that reaches the suspect |
| One agreed verdict for a rack | There is no view to change, and a judge that is cut off must decide alone. Each host names and judges the rack's hosts in one list a round, but **each dead host still has its own count and alarms** |
| One score for a slow judge, as in Lifeguard | A score scales the timeout, which the 2 s cannot afford. `own_link.hpp` keeps the rules that wait for just as long as a queue is deep |
| A new kind of datagram for the alarm | Release 0.4.0 would ignore it. An inquiry makes it probe. Its own alarm meant 0.8 s of silence, and is now rejected |

None of those was built.

## Pauses, retirement and keys

A pause is the host's own record in the directory, with a length of 10 minutes at most. So it is acknowledged and stored, and the next boot replaces it. Until the bound the host counts as heard,
and witnesses say so, which covers a judge that missed the notice. The agent does not end a pause when it finds that it stood still, since that may have been another stall.

A retirement is the record that a change of address leaves. A silent host's VMs are given up as vanished, so their host takes them back if it was only cut off.

A second key is accepted and never used. That takes three passes over the fleet. Answering each host in its own key would take two, but a third host could not forward the datagram.

## Results

`fleet_measure 1000 3`, simulated, as if each host had a connection to every VM. Packets are those in and out.

| Event | Packets a host | At the busiest host | Slowest verdict |
|---|---|---|---|
| Idle, a second | 184 | 189 | |
| 1% loss, a second | 209 | 420 | |
| A host crashes, in 3 s | 2,296 | 30,417 | 1.42 s |
| 40 hosts crash, in 3 s | 12,762 | 50,826 | 1.41 s |
| With those 41 silent, a second | 217 | 653 | |

`tests/fleet/measure_swarm.py`, with real agents that shared two busy cores. One run each.

| Agents | All reach all | Idle packets a second | An idle agent | A 25th are cut off |
|---|---|---|---|---|
| 50 | 1.7 s | 184 | 0.0026 cores | All 96 verdicts in 1.33 to 1.45 s |
| 150 | 6.5 s | 184 | 0.0025 cores | **734 of 864 verdicts in 5 s** |

We take the last cell for overload, in which judges that are held up wait: its packets need several seconds of those cores. That was not traced.

One real agent of 110 VMs among 999 stand-ins, on the same two cores. The first three rows are one run of each build in turn.

| | Before | Now | Goal |
|---|---|---|---|
| Idle | 0.055 cores | 0.008 | |
| 200 VMs replaced a second | 0.107 cores, 58 MiB | 0.044, 63 MiB | 0.05, 100 MiB |
| Joining | 4.8 s | 3.1 s, and 1.9, 2.0 and 2.9 s in other runs | 2 s |
| 110 VMs depart, with 110 commands on those cores | 1.2 s | 1.5 s | 1 s |
| The churn, while every VM opens five connections a second | 0.36 cores | 0.33 | 0.05 |

Rounds of censuses now rest 100 times their work and not 50. They were a fifth of 0.11 cores, so that is about 0.01 of the gain. Joining takes the agent 1.2 to 1.4 s of CPU time, and the stand-ins need the same cores.
The last row is [the kernel's walk of its table](whose-connections-to-check.md), twice a second for each VM. Fewer walks would break the 2 s for a young connection.

### Schedules

The seeds are those of [the last entry](the-directory.md#schedules), and the referee is unchanged. Each cell has the schedules with a false reset, a late error and a missed death.

| Schedules | Release 0.4.0's manual | Before | Now |
|---|---|---|---|
| 100,000 of 3 hosts | 1, 15, 0 | 0, 17, 0 | 0, **16**, 0 |
| 40,000 of 3 with `--lives` | 3, 83, 5 | 3, 84, 4 | 3, 82, 4 |
| 10,000 of 8 | 0, 4, 0 | 0, 4, 0 | 0, 4, 0 |
| 1,200 of 20 with `--lives`, from 96000000 | | 1, 4, 0 | 0, 1, 0 |
| 500 of 64 | 0, 0, 0 in 1,560 | 0, 0, 0 | 0, 0, 0 |
| 3 of 1,000, from 95000000 | | | 0, 0, 0, at 5 minutes and 2 GB each |
| 1 of 5,000 | | | **Not finished** after 34 minutes of a core, at 31 GB |

Release 0.4.0's own code gives 16 in the first row too. Any change draws other losses, so a difference of one or two says little: 91020985 was a new false reset, [since traced and fixed](pauses-and-partial-cuts.md).
The simulator now gives news only to the VMs that have connections, as the real index does. These runs came before the slower repeats of a backlog, and before reminders stopped going ahead of one.

The first version gave 1, 16, 0 and 3, 85, 4. In its false reset an agent that had stood still took every host to have been prompt meanwhile, though it could have missed an alarm.
And a query to the peer's agent is now repeated just when its answer can decide a reset, and not up to 0.6 s later.

## What we got wrong

- **Repeats every tick are unstable.** If a joining host needs more than a tick to read one datagram from each of the others, the copies grow without end. On a busy core a join took 29 s.
  A backlog is now repeated after 0.4, 0.8 and 1.6 s.
- **A review raised an alarm** in the first version. With connections that stayed at stake, 13 silent hosts of 300 then cost each host 2,500 packets a second. A review now asks 32 witnesses a round.
- **A roll call every 2 s** would leave a host unobserved for 4 s after its observers' agents stop. One agent is now asked at each heartbeat, and the rest when it fails.
- **The stand-ins misled twice.** Each took the real agent for the one host that it observes. And each sent a roster of one host, which made the agent ping all 1,000 once a second. The figures before this change include that too.
- **The code did not shrink.** The fleet has about 8,170 lines against 7,918, and the goal was under 7,115. Membership is 750 lines, and was 700. The rules of `placing.cpp` and `sightings.cpp` were kept, and not tried without again.
  The check of connections, with 2,900 lines, is the largest part.

## What is still unanswered

[A later entry](the-fleet-at-scale.md) takes up the first three.

1. Do 1,000 real agents form a fleet in 30 s, and judge a rack of 40 in 2 s when they have the cores? Run `measure_swarm.py` with 250, 500 and 1,000 on 32 cores.
2. An observer sends 1,000 alarms in one burst, and gets 1,000 answers. Do real links and a loaded kernel lose so many that errors are late, or healthy connections reset,
   when loaded machines are destroyed or cut off? And does the p99 of healthy connections stay within twice the usual while judges tap their VMs? One machine has no such links. `tools/lab/fleet_faults.py` on four machines of 64 hosts should show the first.
3. Is it 184 packets at 5,000 hosts too? Nothing that an idle host does depends on the size, but the simulator holds 25 million pairs of hosts there, and has not finished. What does a partition into halves cost 1,000 hosts? At 300 the first version took 43,000 packets a host, and gave its verdicts in 1.45 s.
4. A soak once had an error 2.018 s after a death in mid-migration. It was not reproduced. Such an error no longer waits for an answer from every host, but only from those known to be late.
