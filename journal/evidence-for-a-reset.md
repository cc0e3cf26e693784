# Evidence for a reset

The crash mark and the open faults at the end are superseded by [overhearing](overhearing.md), and the remark on Linux 6.1 by
[round a stalled call](round-a-stalled-call.md).

## The problem, and how we knew

An independent check of 0.2.0 on 8 and 16 machines found no wrong byte, but it found resets of connections that plain TCP kept, and
crashes that were never reported. There were four roots: silence on the probes' path counted as proof, versions and ages came from the
wall clock, a restart replaced its own death's record, and one thread did everything that could block.

The old simulation could not have seen any of it. It had no sockets, no queues and one clock, and it counted rulings, not resets.

## The simulation came with the redesign

The plan was to extend the simulation and watch 0.2.0 fail in it. That was not done: the old sweeps were tied to real sockets, so the
pure planner had to be written first. The old failures were reproduced with real agents only. To show that the new simulation can fail,
each mechanism was taken out by itself. The figures are from 1,000 schedules of 12 hosts, seeds 1 to 1,000.

| Taken out | False resets | Late errors | Directed test that fails |
|---|---|---|---|
| Nothing | 0 | 0 | |
| What VMs' sockets hear counts for their host | 338 | 0 | Bulk traffic |
| Asking every host, and not four neighbours | 851 | 1 | Two racks, bulk traffic |
| Waiting while the judge's own link is congested | 638 | 0 | Bulk traffic |
| Pings to a doubted VM | 13 | 0 | One idle connection under loss |
| Forwarding through a third host | 2 | 13 | Two racks |
| A death is kept beside its successor | 0 | 9 | Quick restart |
| News of departures | 0 | 0 | A VM that has left |
| The sender's clock in each datagram | 0 | 0 | News that waited in a queue |
| Bursts of four echoes | 0 | 0 | None then; the test of the sum was made sharper afterwards |
| Defending a record | 0 | 0 | None then; an assertion was added afterwards |

The referee knows what really happened, and reads none of an agent's beliefs except whether it had been told where a VM is.
Its excuses for late errors were added one by one as schedules broke the promise, each only where we saw no cure. They are the list in
`docs/fleet.md`. So "no late error" means none outside that list.

## Who is asked

| Option | What became of it |
|---|---|
| Whoever hears a suspect tells everyone | Not built. One host with a bad link would make 1,000 hosts send 1,000 datagrams each |
| The same, with each keeping quiet once it has heard another | Not built. The judge may reach only the one that kept quiet |
| The judge asks everyone from 0.6 s on, and hearsay is passed on | Chosen. A host's crash costs each of 64 hosts 1,281 packets in 3 s, up from 395. Idle traffic is unchanged, at 92 a second |

Hearsay counts from when it was asked for. Counted from its arrival, two hosts with a 2.4 s queue between them could keep a dead one alive for ever.

A VM's voice is kept under the version of its record, and is taken back if the VM turns out to have moved. Otherwise a VM that has left
a host would keep that host alive, and the VMs that died with it would never be reported. That is why departures are now announced.

A socket answers one stray SYN in 500 ms, which gives two chances in 1.4 s. So doubted VMs are pinged as well. A keepalive with a garbage
byte has no such limit, but it needs a sequence number, and a wrong guess could corrupt the stream.

The price of believing any socket is that root in one VM can keep a dead host alive for its tenant. A time limit on such evidence was
considered. It would reset paused VMs during a long cut of the agents' network, so it was left as a stated limit.

## Order and ages with no wall clock

| Option | What became of it |
|---|---|
| Keep the kernel's receive stamps, and detect steps | Not built. It says nothing of time spent in the network's queues |
| A fleet-wide clock that each host raises to the highest it sees | Not built. Agents of 0.2.0 would not carry it |
| Counting versions. A host that meets a higher one defends its VM, unless the other VM is younger | Chosen |
| The datagram's counter carries the sender's steady clock | Chosen. To 0.2.0 it is still a rising number |

A receiver that holds a higher version sends it back and withholds its acknowledgement, so the correction is as reliable as the log.

No layout changed. The version byte and the kind became one 16-bit number, the two new kinds are ignored by 0.2.0, and a standing death is
an ordinary record in front of its successor's, which 0.2.0 applies too. `test_mixed_fleet.py` runs both releases together.

## What could block, and where it went

| Call | Was on | Now |
|---|---|---|
| Listing sockets with `tcp_info`, destroying them, stray SYNs | The probing thread | A thread for each VM |
| The conntrack and IPVS tables | The probing thread | The same; the host's table is read once for an event |
| Writing `fleet.records` and `fleet.doubts` | Both, under the monitor's mutex | The background writer |
| The log | Both | Its own queue: see [blocking calls](blocking-calls.md), also for the main loop |
| Reading `/proc/PID/stat` of an anchor | The caller | Unchanged. It can wait while that process is in the middle of an `exec` |

On Debian's 6.1 kernel the test with a held socket lock fails, because `sock_diag` has one mutex for the machine there. An unprivileged
`ss -ti` would hold it just the same, so no arrangement of threads helps.

The writer replaces whole files. At 1,000 hosts the directory is 7 MB, so the last 512 changes go to a second file, and the whole is written
after every 256.

## 120,000 connections

On 8 cores the last error came after 3.18 to 3.44 s with 0.2.0, and after 1.57 to 1.60 s now. On 4 cores the figures are 3.20 to 3.53 s, and 1.73 to
1.83 s. Each is of three alternating runs. The verdict itself takes up to 1.4 s.

We expected the destroying to dominate. It was the listing, at 2.5 µs a socket, repeated every 100 ms from 0.6 s on. On four cores of a busy
machine, resting for three times a listing's duration took 2.45 and 2.74 s to 2.12 and 2.23 s. Resting for eight times, with 64 resets to
a system call, took the sweeps' CPU time from 4.3 to 3.7 s in one run each.

## A frozen agent

If the supervisor is frozen with its worker, nothing on that host can see a process end or reset a socket. So the news of that host's VMs, and
the errors of its VMs, wait for it. If such a host is then cut off, the others' verdict comes 1.4 s after the cut: 2.4 s after a crash that was
1 s before it. Judging sooner would reset a paused VM in a short partition.

One idea was not tried. A linked io_uring request could wait on the anchor's pidfd and then send a ready-made datagram, which recent kernels
may carry out for a frozen task. It could not reset local sockets, and container runtimes forbid io_uring.

## What the schedules found in the new design

| What happened | Cause |
|---|---|
| The simulation never ended | An answer to a repeated, forwarded datagram was itself forwarded twice and answered |
| A cut of 0.82 s reset connections | A canvass lent 0.6 s of silence to every host. It now lends 0.3 s, so a rack that dies at once is judged after 1.7 s |
| A paused VM on a rebooted host was presumed lost | A record of the old boot outranked one of the new, and was read as the end of the new boot |
| A successor's first connections were reset | The rule for containers that go on answering covered 500 ms. It now covers sockets that exist 50 ms after the death |
| A successor was reset 1 ms after an agent resumed | Questions from before the pause counted as unanswered |
| Errors after 3 to 4 s with one bridge among 64 hosts | Hearsay ended the search for a witness that could forward. Senders now try every host |
| A death was never heard | The dead VM's last packets came out of a queue after its successor's announcement |

Small fleets find more for the same CPU time, because the faults meet more often. Near the end, 10,000 fresh schedules of 8 hosts had 2 that
broke a promise (1 false reset, 14 late errors), and 10,000 of 3 hosts had none. Those that we read in earlier batches mostly had a VM that no agent could
announce, with a further fault. One known cause is left: if a session's first datagrams all wait in a queue, the sender's clock is misjudged by that delay.

At 64 hosts, a first run of nearly 10,000 had three schedules with false resets. In two, a judge behind a queue acted late on a true partition of over
1.4 s, which the rule allows, so the referee was corrected. The third was a fault: 307 ms of queue was too little to count as congestion. A second run found that
a VM in a blackout was reset for failing to ask a dead VM's unannounced successor. Both were fixed.

## The crash mark

The library tells an agent's reset from an operator's `ss --kill` by an abstract socket name that the agent binds in the VM. The first chaos run
showed its gap: a VM that resumes before its new host has heard of it saw `ECONNABORTED`. The library now also counts "had an agent, and has none"
as a crash. The name's socket is opened beforehand, since the chaos run counted it as a leak.

## Stalls for the chaos run

A frozen file system needs a loop device, and a pipe for the log changes what the lab gives its agents. Instead, the run lets the kernel take a lock and then
withholds a page with userfaultfd: a `write` holds a log's inode, `getdents` a folder's, and `send` a socket's. One mechanism gives three real stalls.
Thinking about it beside `agent-kill` showed that a worker with one stuck thread can be neither reaped nor replaced, which the supervisor now handles.

## Three faults that came to light afterwards

All three concern an agent that has only just started or resumed, and so knows less than the design assumed.

- **No witness yet.** The run of 10,000 schedules at 64 hosts had one false reset (seed 208217) and no missed death. An agent restarted behind a queue, and its three pressing rounds had
  asked nobody, since no host had answered it yet. Those rounds now start over when the first host answers. That seed then passed, and so did 4,000 schedules at 8 hosts.
- **Half a tick too soon.** A unit test with random seeds failed one run in seven: an agent that resumed at the start of a 990 ms cut judged at 1,050 ms, before it had sent a probe after the heal.
  What is assumed of an unknown host went from 300 ms of silence to 250. Then 3,000 runs passed.
- **Stale files.** With the state folder full, the fleet's files kept a VM that had stopped long ago. Each new worker dated its death at that moment, and reset the connections of the address's next owner. The supervisor's own record
  says which VMs the last worker had, so any other is now only presumed dead, and is asked first. The first test for this passed without the fix, because another host corrected the files within 100 ms. It needed a short partition too.

After these fixes, 10,017 fresh schedules at 64 hosts had no missed death, but three still broke a promise. They are not fixed. `fleet_schedules 64 1 SEED` plays one.

| Seed | What happened |
|---|---|
| 7022098 | 20% loss, a one-way partition with one bridge, the suspect's agent cut off and the judge's VM holding a socket's lock: two false resets |
| 7055079 | An address was reused on a host whose agent was cut off and restarted, behind a queue: one false reset |
| Among the 159 from 7051000 | Several hosts crashed and one was cut off: one error after 2,112 ms |
