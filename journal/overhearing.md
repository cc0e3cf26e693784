# Overhearing, and what else a reset must wait for

This follows [evidence for a reset](evidence-for-a-reset.md), and supersedes its sections "The crash mark" and "Three faults that came to light afterwards".

## The problem, and how we knew

The test `chaos` failed 3 of 10 runs with a reset of a healthy connection. Each time, a queue of 2 Mbit/s led into one host, and that host judged another.

**Wrong guess:** that the cut of the agents' link just before the queue mattered, as the first report said. The queue alone is enough. A burst of 400 KB
waits ahead of every probe for 1.6 s, and the only sign of life is the burst itself. The agent looked for it in `tcp_info`, so it missed every packet
that no open TCP socket took. In the chaos run those were for closed connections and for VMs that had left. In a real fleet they are UDP, or the host's
own traffic, such as the stream of a live migration. A test with 360 UDP datagrams reset idle connections in all four directions.

## Options

| Option | What became of it |
|---|---|
| A host that hears nobody at all gives no verdict | Not built. In a fleet of two, or when a rack dies, every crash would be late |
| The interfaces' counters of received packets | Not built. They count local traffic too, and do not say who was heard |
| The firewall's connection table | Not built. It is often off, and has no time of the last packet |
| **A packet socket in each VM and on the host's own link, while some host is in doubt** | Chosen. The four UDP tests pass, and an idle agent opens none |

The host's tap is bound to the interface that has its fleet address. On any other, a local VM could send under a dead host's name.
Closing a packet socket waits for a grace period, so the taps have a thread of their own, and are closed on yet another.

## What stays inaudible

A queue can hold only the packets of a VM that has since left the host. Those must not count, or a moved VM would keep its dead host alive. The host is then
as silent as in a partition, and the rule allows a reset. So the chaos run now records who sent what comes out of each queue, and the checker excuses a reset
if no sign of life came through for 0.7 s. That happened in 2 of 67 runs with the taps. The figure `resets_behind_a_silent_queue` counts them.

## What the schedules found

| What happened | Cause | Fix |
|---|---|---|
| A VM's sweep was held up, and then reset a host that had come back behind one bridge | A silent host is asked about twice a second, of one witness | A verdict counts only if everybody was asked in the last three rounds: a review |
| An unannounced VM was reset 0.2 s after its address's old host had rebooted | What was heard before the news of the reboot was thrown away | It counts for the usual 1.4 s |
| An unannounced next owner was reset in a partition of 0.9 s | One unanswered question was enough at a dead VM's address | A socket that has heard since the death is asked for 1.1 s |
| A restarted agent judged after 0.8 s of partition | Its witness had been cut off from everybody, and passed that silence on | Time with no answer from any host is left out of a testimony |
| A death was missed | The VM had reused an address on a host whose agent was cut off, and died with it | Recently vacated addresses are swept when any host fails |
| A death was missed | The dead VM's last packets left a queue after its successor's announcement, so the socket seemed to be the successor's | The verdict on the old host has such sockets challenged |
| Errors after 2.7 and 4 s | An unannounced next owner answered the pings, and the old sockets waited for its announcement | Sockets that have not heard since the news are challenged at once |

The referee gained three excuses for lateness, each for a case in which two histories look alike to the judge. `docs/fleet.md` lists them.

- The partner's host is cut off before the alarm reaches it. Its own count begins then, and must outlast a partition of 1 s. Probing every host that a VM talks to would
  cure it, at up to 16 times the idle traffic of 64 hosts. This was the error after 2.11 s in the last run of 10,000.
- The partner's host is cut off just after its answers came out of a queue. It cannot know that the queue has gone.
- An agent has lost both copies of its records, and reaches nobody who has them.

## What the chaos runs found

They ran six to ten at a time on 8 cores, some with 90 agent kills a minute.

| What happened | Cause | Fix |
|---|---|---|
| `ECONNABORTED` for a crash, in 5 of 45 runs | The mark that turns it into `ECONNRESET` was a socket of the agent's. It was missing while a worker started, and between two hosts | The mark is a counter of the VM's own kernel |
| A `connect` to a restarted VM was reset | Its announcement and its SYN-ACK waited in one queue | A `connect` that began after a death is left alone |
| Errors after 2.4 to 3.6 s | A worker started on a full disk. It began its counts again, and a stale file made a resident VM's crash one in transit | The supervisor keeps a copy of the fleet's files in a memfd |
| An error after 2.1 s | A restart dated a VM's disappearance anew | That time is stored |
| A host reset connections between two of its own VMs | Behind a queue, a VM's return had got the same version as its stay elsewhere. That other host rebooted and reported the VM dead, which passed for a death that it had seen | Such a record says that it is only concluded, and the VM's host overrules it |

For the mark we weighed an alternative name for the loopback interface, which `ip link` shows and which outlasts Nearwire, and a socket in TIME_WAIT, which lasts a minute and
takes a port. The counter of an experimental ICMP type is invisible and needs no cleaning up. Its price is that it never expires, so `ss -K` gives `ECONNRESET` in a VM that has ever lost a peer.

The other failures were the test's own.

| What happened | Cause | Change |
|---|---|---|
| Too few bulk bytes on rings, in 3 of 31 runs | The rule took a budget for spent at one half. Pools pay for growth from one eighth on, which with 8 MiB is always. With 128 MiB, 28 runs had 91 to 100% | Every other host gets 256 MiB, and the rule keeps 3 MiB in reserve. One eighth was tried first, and left 0.3 of 21 GB to judge at full size |
| 2.5 and 0.9 of 5 MiB on rings, with sanitizers | A writer never waits for a pool, so its first bursts spill. Why five did in the second case was not traced | The first 5 MiB are excused |
| "A stall did not begin", five times | `std::ignore = *page` reads nothing. **Wrong guess:** that a large page had covered it | It is read into a variable |
| The lab could not map a page in a limited program, twice | Probably the program grew between the look at its size and the limit | The limit is set again if so, and the lab eases it for its own page |
| A program could not start a thread | It was limited just after its start, when it still had one | Its style decides the limit |
| A Go program kept a channel mapped, in 2 of 44 | It never took a slot there, so it slept without a bell. The pool had been freed, and one page stays until its next call | It makes a call every 15 s when idle, as the others do |
| "Larkspur completed no request", in 3 of about 150 | Every gateway had crashed late, and its counts with it | Larkspur reports every 5 s |
| A fault picked a VM that a host's crash was still taking apart | | Such VMs are left alone |
| Errors after 1.9 s with a sanitizer | The worker took 0.6 s to start, or the partner's migrations 0.9 s | Each is excused beyond its first 0.2 s |

## Results

| Run | Result |
|---|---|
| 10,000 schedules of 64 hosts, from seed 9000000 | 1 missed death and 2 schedules with late errors. Two were fixed, and one is an excuse above |
| From 11000000 | 1 schedule with late errors, since fixed |
| From 13000000, on the final protocol | None broke a promise. 67,807 sockets heard of a death, and 1,403 of them after 2 s behind a second fault |
| The test's own chaos run, six at a time on 8 cores, a third each plain, with ASan and with TSan | 87 of the last 89 passed. The other two are the last rows on bursts and on the lab's page, changed afterwards |
| 4 hosts of 8 VMs for 300 s | Every rule held over 82 GB, and the slowest of 1,758 errors came after 1.45 s |
| The same for 210 s with 90 agent kills a minute | No reset and no wrong byte, but 16 of about 1,450 errors came after 2.0 to 2.7 s, in 2 of 11 host crashes. In the one that we read, the partners' worker was killed four times in 1.2 s |
| 4 hosts of 40 VMs for 480 s, seed 273027155 | **Failed**, with no wrong byte or needless reset in 153 GB. Six errors were late, by up to 2.4 s, 11 ends waited too long, one had too few bytes on rings, and 110 faults found nothing free. A quarter of the migrations took over 0.6 s, and one worker 6 s to start. The machine had lost 3,400 s of CPU time to its hypervisor since its boot, but we did not record when. It was not run again |
| On Debian's 6.1 with cgroup v2, under emulation: 60 memory limits, 30 rlimits and 4 full disks in 60 s, without crashes | Every rule held over 818 MB. No program came near its memory limit |

Three things were seen once with 90 agent kills a minute, and not traced: an agent with one descriptor more at the end, a bulk stream that never paired, and a `connect` that was reset
1.6 s after its peer's address had got a new owner. A record now lists each agent's descriptors.

## A move that one host missed

A full soak with seed 81001 had 12 errors 3.3 to 3.4 s after a host's crash. The times are from its record, with the hosts' clock steps taken out.

| Seconds | Event |
|---|---|
| -4.46 | The agent of host1 is cut off |
| -1.16 | 10.1.0.21 arrives on host3 from host0. The agent of host3 is cut off 10 ms later |
| 0 | host0 crashes |
| 0.54 | The cut of host1 ends |
| 1.38 | host2 judges host0 |
| 3.03 | The cut of host3 ends |
| 3.36 | host1 judges host0, three pressing rounds later |

Only a VM's old and new hosts passed on its move, and neither could reach host1. So host1 still placed the VM on host0, and took its packets for signs of that host's life.
host2 knew better, but as a watcher it took over only the records that still named the dead host. Of the four VMs that went from host0 to host3 in the cut and were still there, 10.1.0.21
is the only one that had been on host0 when the cut began. The record does not hold its packets to host1: it had no stream there, and Larkspur's traffic is not recorded. That link rests on the simulation.

Now a watcher also passes on the records of the addresses that have left the host that it judges. That sends only records which their own hosts made, and changes no rule for a reset.
We also weighed correcting a witness that reports a sighting under an old version. It was not built, because an answer names one VM, and a silent host is asked about only twice a second.

| Simulated, with 4 hosts | Error before | After |
|---|---|---|
| The faults above | 3.51 s | 1.81 s |
| Without the move, or without either cut | 1.40 to 1.41 s | The same |
| host3 is cut off before the VM arrives | 3.49 s | The same |
| The agent of host2 restarts between the move and the crash | 3.51 s | The same |

The last two are unfixed, and not unavoidable. A watcher would have to pass on departures too, and to store each address's last host. `docs/fleet.md` lists them.
With the change, none of 5,000 schedules of 64 hosts from seed 21000000 broke a promise, and six short chaos runs passed. The full soak was not repeated for this entry.

## A frozen supervisor

When the supervisor is frozen too, two cases stay late. With the partner on the same host, nothing that could reset its socket runs. With a VM that dies in transit, whose old
host is cut off 1 s later, the others see a paused VM and a partition that is 1 s old when the 2 s are up. They see just the same when nothing has died. So the error comes after 2.3 to 2.5 s,
and the alternative is a false reset. A process outside the agent's cgroup would cure both, but an operator who freezes a service means all of it.
