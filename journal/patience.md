# How long to wait for a silent host

## The problem

A crashed host, a paused host and a cut-off host all send nothing. With the default of 1.4 s, a rack's cut of 3 s reset all 212 connections that crossed it, in a fleet of 48 hosts,
and a pause of 5 s cost one host its 24. Plain TCP kept all of its own. `fleet.partition_ms` could be raised, but nothing told an operator to what.

## The options

| Option | Result |
|---|---|
| A longer default for every silence | It gives up the promise of 2 s for a host's crash |
| 1.4 s for one host, and two minutes for three or more together | A prototype took the rack's cut to no reset. But the errors for a rack's loss of power took 120 s under the default, and the pause still cost 20 connections |
| A second setting for several hosts | Two numbers that nobody has the data to choose |
| **One word, `"patient"`** | Chosen. The agent's default keeps the promise. The chart took the word, [and no longer does](bugs/chart_delays_a_dead_nodes_errors.md) |

It waits 61.4 s for one host and 121.4 s for several, so that a silence of a whole minute or two is still ridden out. Hosts are several from two on, since a rack may have only two.
The prototype grouped hosts at the verdict on each, within 1 s. That misses a host whose neighbour falls silent a moment later, so each verdict now groups all silences that began within 10 s of its own.
The price is that two unrelated crashes within 10 s wait two minutes in place of one.

## The metric

A host that reboots is silent too, and must not count as healthy. So a silence is counted only when that host's agent next speaks in the same session, which shows that it had been running all along.
That misses a cut during which the other agent restarts. `doctor` warns at three quarters of the allowed time. That share is a guess.

## The chart

`helm template` has no cluster to ask, so it made a new key at each rendering.

| Option | Why not |
|---|---|
| A warning in the notes | Argo CD shows none |
| An immutable Secret | Every later sync would fail, with an error that names no cause |
| A key derived from the release's name | It is no secret |
| A hook that makes the Secret once | The image has no client for the API, and the agents have no token |

So the chart refuses to render without `fleet.existingSecret` when a lookup finds no cluster. Its port of 7946 was also MetalLB's and Swarm's. A new installation takes 9742, and an upgrade looks its port up and keeps it, since firewalls may name it.

## An agent that stood still

After a standstill of 0.4 s an agent doubted every host, and pinged 99 of 99 where it otherwise pings 8. So an agent that was short of time made itself more work.
It now doubts only those that it observes. The others' alarms have waited in its socket, and a roster brings any that were lost.

## What the default still costs

[A VM that stays paused and unannounced after its process at the source has ended](bugs/unannounced_vm_is_reset_in_a_pause.md) is kept for a minute by this setting. Under the default it is still reset,
since it looks exactly like a death in mid-migration. We considered sparing a VM whose programs still hold sockets in the namespace that it has left. That would pass the script, but only because a lab moves a link and no memory.
