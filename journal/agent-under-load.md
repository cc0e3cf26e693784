# Why agents fell behind, and what they cost

## The problem

Four of six soaks stalled on 8-core machines with under 16% of the CPU idle. An agent answered late, the lab asked again,
and the agent worked through the repeats too: 14,000 admissions for 4,026 departures. Errors came late, and VMs stayed
registered on hosts that they had left. What started it was unknown.

All figures here are from KVM guests with 8 AMD EPYC cores and Linux 7.3, which differ in speed by up to a factor of 2. A run
is the soak's command with seed 16 and 60 s, unless it says otherwise. A hog is a busy loop in a session of its own.

## The guesses, and the measurement

The suspects were all costly work for each arrival: walks of `/proc`, entering namespaces, the kernel's lock on links, conntrack,
and the state file on ext4. So each agent's threads were sampled 50 times a second, with their kernel stacks and `schedstat`.
Without hogs no stall came in 60 s. With four, one of two machines stalled.

| The main thread, on the machine that stalled | Share of samples |
|---|---|
| Running or ready to run | 85% |
| Idle | 13% |
| Waiting for the disk, the only suspect that showed | 0.3% |

One agent had run for 2.2 s and waited 21.5 s for a core, in about 28 s. **The work was small, and the agent was not being run.**
Three things multiplied.

1. **Its niceness of -10 meant nothing.** With `sched_autogroup_enabled`, the kernel shares the CPU between sessions, and niceness
   only divides a session's share. The agent weighed as much as each of 320 programs. By the scheduler's weights, its
   own crash detection thread, at -20, then took nine tenths of that share whenever it ran.
2. **One command was accepted for each pass of the loop**, and a pass gave a turn to every VM with work. A host gets about 8 commands
   a second, so a pass of over 125 ms makes the queue grow.
3. **A repeated arrival was a whole new one.** It saved the records, announced the VM again, and had all its sockets swept, on the thread
   that was already starving the main one.

## Options

| Option | What became of it |
|---|---|
| The worker takes a session of its own, and sets that session's niceness | Chosen. It works however the agent was started |
| `SCHED_FIFO` throughout | Not built. A VM that floods the agent would take half a core from everything else at that priority. A departure still uses it |
| A second thread for commands | Not built. One thread is what puts departures in one order with pairing |
| One VM's turn in each pass, and accept every caller that waits | Chosen. It costs an `epoll_wait` a turn. In the test, 30 callers beside 40 busy VMs wait for at most 4 turns |
| Drop each command whose caller has gone | Only for reports. Under overload every caller would give up and nothing would be done, and a script that does not wait for its answer would lose a `remove` |
| A repeat does no work | Chosen. Only this worker's own announcement counts, as its predecessor may have died before making one |

They were made together, in commit 5f3ca9c, so the table does not say how much each gave.

| Four hogs, the machine that stalled | Before | After |
|---|---|---|
| The main thread's wait for a core, for each second that it ran | 9.8 s | 0.5 s |
| A pause's wait for agents: median, 99th percentile, worst | 37 ms, 951 ms, 7.3 s | 6 ms, 51 ms, 114 ms |
| Migrations that finished, of 600 | 422 | 598 |
| Admissions, for departures | 1,843 for 543 | 870 for 604 |
| Worst crash to error | 4.45 s | 1.41 s |
| Breaches | 4 late errors, 20 long waits, and failed steps | None |

## Then the lab was the slow part

With eight hogs (seed 6, 120 s) the agents kept up, and errors still came late.

| Symptom | Cause | Fix |
|---|---|---|
| A median pause of 302 ms beyond the blackout, of which 10 ms for agents | The hypervisor was starved as the agent had been | It takes precedence too: 66 ms |
| A connection made 0.5 s after its peer's crash, with an error 4.5 s later | The lab ended the VM's process, and then waited 1.5 s to remove its link. The kernel went on answering | The link is cut first, and the crash dates from the cut |
| A tenth of the pauses over 2.2 s, and a partner frozen for 5 s beside a host's crash | Taking a host apart queued 16 starved threads for the kernel's lock on links | Two threads, under `SCHED_FIFO`: a tenth over 0.75 s. The worst is still 5.9 s |

The same run then kept every rule, with a worst error after 1.66 s.

Making a VM's namespace was put under `SCHED_FIFO` too, which was a mistake. A write to `/proc/sys/net` retries until it gets the lock on
links, so it kept the holder off its core for good, and labs hung on two machines. That step is back at ordinary priority.

## The full soaks

Each is the soak's command with `--seconds 1020`: about 10,200 migrations, 500 VM crashes, 102 agent kills and 21 host crashes.
These are all that were started up to 6727829. None that finished had a wrong byte, a false EOF or a leak.

| Commit | Seed | Hogs | CPU idle | Worst crash to error | Verdict |
|---|---|---|---|---|---|
| About 978c38e | 3 | 0 | 21% | 1.47 s | One wait of 6.2 s on plain TCP: [the checker's mistake](chaos-checker.md#where-the-checker-was-wrong), it seems |
| About 978c38e | 4 | 2 | 7% | 1.63 s | Every rule held |
| cbf734b | 2 | 0 | 18% | 1.57 s | Every rule held |
| cbf734b | 6 | 4 | 2% | | The lab deadlocked after 14 minutes |
| fc55321 | 5 | 0 | | | The same, after 4 minutes |
| fc55321 | 1 | 0 | 18% | 2.35 s | 5 late errors, beside a frozen agent |
| 98aa0d1 | 6 | 4 | 3% | 1.77 s | Every rule held |
| 6727829 | 1 | 0 | 21% | 1.79 s | Every rule held |
| 6727829 | 5 | 0 | 18% | 1.66 s | Every rule held |
| 6727829 | 3 | 0 | 15% | 1.72 s | One needless reset |

**The deadlock.** A host's crash froze a VM whose memory was being parted. The hypervisor waited for a frozen thread while it held the VM's
lock, and the crash waited for that lock. Such a VM is now killed first. This may be why one of the earlier six soaks never finished.

**The frozen agent.** It was frozen 1 s after another host's crash, and thawed when that host was back and its VMs were starting. It heard of
their new incarnations and never of the deaths, so it could only challenge its sockets, which needs the new VM's link to be up. A new
incarnation in another boot of the same host now counts as its predecessor's death.

**The needless reset** was on a TCP connection between two hosts, at the moment when one end closed with 1,038 bytes still to go. No agent reset
anything then, and two hosts had just crashed. Both machines that were asked had logged "too many orphaned sockets", past which the kernel resets
a closing connection. That is the likely cause, and not proven: the log kept only the last minute. A crashed VM's sockets had stayed orphans,
and the limit of 131,072 is the whole machine's. The lab now ends them first, and a run had no orphan after 39 VM crashes and 2 host crashes.

**Larkspur's old requests**, of 30 to 219 s at the end of earlier soaks, were not traced one by one. Once Larkspur failed the calls that waited
for a pool that had never connected, and the checker gave the rest 90 s after the faults, none of these soaks left a request unanswered.

At 64 hosts of 40 VMs on one of these machines (seed 5, 60 s, the light load of [the earlier run](chaos-checker.md#64-hosts-of-40-vms)), no
supervisor found its agent hung, and the worst error came after 1.50 s. Only `rings-used` was broken, by 9 connections under half on rings.

## A leak, and a wrong fix for it

Three of the first four short runs ended with an idle program that mapped one sealed channel. The two that were examined were Go programs asleep in
`epoll_pwait`. The first guess was a grant read after its channel's seal. That "fix" is in 5f3ca9c, but its test passed without it: the
guest already refused such a grant. The cause was that an epoll set got the process's bell only with its first socket on rings, so a
process whose only channel never carried a connection was not woken for the seal. The second test failed before its fix.

## The agent's CPU time

Each wake-up costs about 0.2 to 0.3 ms on a host whose VMs fill the caches, whatever it is for. So the number of wake-ups matters more than the code.

| Found at Larkspur's peak | Change |
|---|---|
| 12% of the samples summed two VMs' memory, by walking every channel at each request for more | Channels are listed by pair of VMs |
| Four heartbeats a second woke two processes | Two. A hung worker is replaced after 2.2 s, not 1.7 s |
| A window of 20 s missed the firewall probes, which begin after 30 s. Spreading them out had shortened every interval, by a quarter on average | Only the first is early, and none looks its descriptor up in `/proc` |
| 15% punched holes in pools that shrink and grow again | Left: holding blocks longer would cost memory |

| `nearwire bench peak`, supervisor and worker together, by `schedstat`, one run each | Share of a core |
|---|---|
| Before, from 12 to 32 s, with `perf` attached | 0.9% |
| After, the same seconds, without `perf` | 0.47% |
| After, from 30 to 150 s, which includes the probes | 0.80% |
| The same with two hosts in one fleet | 0.83 and 0.86% |

The 1.5 to 1.9% measured earlier was not reproduced on this machine, so these rows do not show how much of that is gone.

A fleet of 56 machines, with 1,024 requests in flight on each and not 128, gave a median of 1.1%, which misses the goal of 1%. There, 27% of the
samples punched holes and 20% sent probes. Probes are still sent where conntrack is empty, since it does not show every firewall.

Under 60 migrations a minute between two such hosts, an agent takes 5 to 8% of one core. That is 400 to 650 offers a second at about 60 µs
each, and a wake-up for most. The profile is flat: two conntrack lookups an offer, and a `statx` and a `sock_diag` for each end of a pair.
Remembering that conntrack is empty would save about a tenth, but a stale answer could pair the wrong ends. It was left, and so the cost was not cut.

## The search for holders

Finding a VM's processes asked every process on the machine for its namespace: 28 ms with 2,000 of them in another namespace. One that has been
in another VM for over a second is no longer asked, which gives 11 ms. What is left is listing `/proc`, which still grows with the machine.

Asking only the ids given out since the last search was written, and dropped unmeasured. An id is given out before its process shows in
`/proc`, so a search in between would miss that process in every later search too.

## The cure cost a core

With the session always at -15, Larkspur left one or two of its eight cores idle. We first blamed the guest's spinning, and made
four changes there that did not help. Bisecting found commit 5f3ca9c. Presumably the load balancer sees the worker's weight, which is
28 times that of the one session that holds all 80 services, and moves them off its core. Two hosts on 8 cores, half the calls local,
means of two runs:

| The session's niceness | Requests a second | Cores used |
|---|---|---|
| 0.1.0, with no session of its own | 10,510 | 7.5 |
| -15 | 6,779 | 6.2 |
| -5 | 9,610 | 7.1 |
| 0 | 10,240 | 7.6 |
| **-15 only while it is starting, late or getting many commands** | 10,560 | 7.9 |

The soak's agents get enough commands to keep the weight nearly all the time. An agent that is starved with no warning has the weight
of one ordinary session until its next heartbeat.

One experiment seemed to clear the session, because the build target that it used did not rebuild the agent.

## A storm that meets a quiet agent

That last sentence was a fault. At the start of a soak 320 programs begin to make 48,000 connections, just as the agents' first 2 s of
weight run out. We logged each stream's offers, its placing and its slot, and the main thread's CPU time at each heartbeat. Without the weight
it ran for 3 to 16 ms in each half second, and with it for 50 to 130 ms. Heartbeats were late by 22, 3 and 70 ms before one passed the 100 ms
that brought the weight back. One pair of offers waited 1.8 s for its inspection, on another thread of the same starved session. A bulk stream
of under a second was over by then.

| Option | What became of it |
|---|---|
| Keep the first weight for longer | Not built. It would hide this in the lab alone: a storm can come at any time |
| A lower bar for a late heartbeat | Not built. The next heartbeat is up to 0.5 s away |
| Take the weight when an inspection is slow | Not built. A search for holders is slow on a healthy host too, so a forking server would cost its host a core |
| Take it for 2 s when a turn, or a timer set during an inspection, is 20 ms late | Chosen, in 97ddcee. It adds no wake-up outside inspections |

The first 7 s of seed 9404, with no faults but migrations and a budget of 512 MiB. Six runs each, on one machine, of about 270 streams:

| | Before | After |
|---|---|---|
| From the second offer to the placing, 99th percentile | 494 to 1,218 ms | 7 to 42 ms |
| From there to the slot, 99th percentile | 314 to 639 ms | 135 to 218 ms |
| Streams that took over 250 ms in all | 13 to 31 | 0 or 1 |
| Runs that broke `rings-used` | 1 | 0 |

What is left of the second row is, by our reading, programs at rest: each end maps a new channel only at its next call.

In 25 s at Larkspur's peak, on one host and on two with half and none of the calls local, the weight was never taken for a delay. With 1,024
requests in flight it was taken once in five runs of 50 s.

## Why the peak costs more than 1%

One host of 8 cores with 1,024 requests in flight, at 19 to 22 GB/s, ten times the target. The worker woke about 100 times a second. Of its samples,
23% punched holes, 17% sent probes, and 30% were waking, and reading requests for more memory.

All but the probes come from a spent budget. 220 of 256 MiB were granted, so pools were held for one tick, shrank, and grew again. One run each,
from 32 to 48 s into the load:

| Ticks that a pool is held once three quarters are granted | Grants a second | Refusals | The agent's share of a core | Shared memory in use |
|---|---|---|---|---|
| **1** (two runs) | 32 to 34 | 30 to 38 | 1.26, 1.29% | 139, 140 MiB |
| 3 | 15 | 36 | 0.99% | 170 MiB |
| 8 | 8 | 42 | 0.86% | 183 MiB |

So the 1% can be had for a fifth more memory. We kept 1. The usual peak, with 128 requests in flight, is in the same state, and its 85 MiB have
little room under the goal of 96. At the target of 2.2 GB/s the agent took 0.39 to 0.48% in all four runs.

The systemd unit's `CPUWeight=10000` has a smaller effect of the same kind. We put the agents and the services in `cpu` cgroups, and changed the
agents' weight every two seconds. Idle cores of 8, medians of nine readings on three guests:

| The agents' weight | A cgroup of weight 100 for each service | One for all |
|---|---|---|
| 100 | 0.48 | 0.16 |
| 1,000 | 0.48 | 0.18 |
| 10,000 | 0.48 | 0.53 |

Containers have a cgroup each, and a late crash report is worse than a twentieth of the CPU, so the weight stays.
