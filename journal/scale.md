# Getting the lab to 2,560 VMs, and across machines

The figures of release 0.3.0 are in [its manual](figures-of-earlier-releases.md#scale). This is what got in their way.

## Neighbours

Linux keeps one ARP table for the whole machine, of 1,024 learnt entries by default, and the lab may not change the
machine's settings. Forty busy VMs can need more. Permanent entries are exempt, but grow with the square of the lab.

| Option | Outcome |
|---|---|
| A permanent entry for every pair | Kept up to 500 VMs a machine. 80 VMs come up in 0.9 s, and 320 in 3.6 s. At 2,560 it would be 13 million entries. |
| Plain ARP, after checking the limit | Failed at 2,560 VMs: each request is copied to every VM. Soft interrupts took 42% of 8 cores, the load average passed 270, and after more than 4 minutes only 2,097 VMs had their programs started. |
| One nftables rule that readdresses each request to its target, whose MAC address ends in its IP address | Kept above 500 VMs. The same run started, with soft interrupts at 6%. |
| One gateway entry a VM, and the same rewriting of every frame | Not built: it would put work on the path of plain TCP, which is the benchmarks' baseline. |

I had foreseen the flood, and guessed that a dozen peers a VM would make it bearable.

## Bringing it up

The first 64 hosts of 40 VMs took 41 s on a busy 32-core machine. An hour later the same command had not finished after
150 s, and 16 hosts took 56 s. A profile put 79% in `proc_sys_compare`: every namespace that looks under
`/proc/sys/net` leaves entries of the same names in one hash chain, and they outlast it. Thousands of test labs had
filled the chain. Setting each namespace's sysctls through a procfs mounted for that one call brought 16 hosts to 8 s.
With that change, 64 hosts took 23 s on an idle 8-core machine, and 30 s the next time.

An earlier profile showed the agent listing every process of the machine at each `add` and `arrive`, which put 5 to
10 ms into each pause at this size. It now does so only for a namespace that may already hold guests.

## A run spoilt by its set-up

On 15 machines the checker found 3 late errors (3.5 to 6.6 s), 35 needless resets and 9 failed migrations. The late
errors and the failed migrations were all on one host, whose agent, on being restarted, dropped 17 healthy VMs as dead.

For 3 s the new labs had been up beside older ones, with the same key and the same agent addresses. An agent that hears
of running VMs at its own address under another boot takes them for its own from before a reboot, and declares them
dead. A live host does not contest a death, and acts on it at its next restart. That fits: only VMs that had not
migrated, and so had not been announced again, were dropped. It is a reading of the code and the logs, not a
reproduction. With every lab taken down first, 29 machines and 28 agent kills showed none of it.

So two live agents with one address and one key can do lasting harm. An agent now
[defends its VMs](crash-detection.md#a-live-vm-declared-dead).

The needless resets had another cause, and came back: agents judged each other silent over tunnels that were losing
packets. The second run added a heartbeat between all machines to tell the links' faults from the agents', and it
accounts for only 12 of 32 directly. The detector's 1.2 s follows from the promise of an error within 2 s, and a network
that drops a link for that long pays for it in resets.

## The first runs on many machines

With 0.1.0, on 4, 16 and 29 machines, the gains were 1.45 and 1.71, 1.38 and 1.45, and 1.43 and 1.44. They showed little.
TCP was BBR, there were only two rounds, and with 2% of calls crossing, the closed loop waited on the tunnels: both
paths carried about 2 GB/s, and Nearwire left over three cores idle. The agent took 1.5 to 1.9% of a core.

The fault run on 29 machines had 32 needless resets, 117 leaked channels, and 3 EOFs that could not be judged, because
the destroyed machine's record of its own kills was lost with it. Its links had 106 gaps of 0.6 to 1.7 s. With 64 hosts
on one machine, 148 and 220 channels leaked, and four agents hung.

## A load that measures the hosts

One round each, on three or four machines of 8 cores:

| Calls that cross | Requests in flight | Busy cores under Nearwire |
|---|---|---|
| 0.2% | 256 | 6.8 to 7.1 |
| 0.1% | 512 | 6.9 to 7.0 |
| 0.1% (chosen) | 1,024 | 7.0 to 7.4 |
| 0.05% | 512 | 7.2 to 7.4 |
| None | 256 | 7.6 to 7.7 |

One machine's gain moves by up to 20% from size to size, so four machines cannot settle 10%. Running every size on all
the machines at once, as fleets side by side, costs no more than leaving the others idle, and the medians of rounds then
agree within 7%.

The fault runs also sent only 0.1% of calls across, in frames of up to 59,000 bytes. In three runs their links had no
unplanned gap above 0.51 s. So they do not show how the new detector does on links as bad as the first run's; only the
simulation and the lab's loss do.

We could not get 64 machines a second time, and did not repeat the runs on fewer. So they predate the agent's later changes.

## Three fault runs

| Machines | Commit | Verdict |
|---|---|---|
| 58, none destroyed | `3d2fcf0` | `rings-used` broke for 2 of 12,902 connections, and for 13 and 5 on one machine. A blocking reader that has been idle sleeps in the kernel, so a burst after a rest goes by TCP. I had guessed that the pool had shrunk. The rule now excuses 512 KiB after such a wait, and by it the 58 machines' record is clean |
| 42 | `74da747` | One `honest-eof`, with 50 ms allowed for the clocks. That end had read its last byte 54 ms before it was written, so the allowance was wrong. The runs now measure the clocks |
| 53 | `6a9de72` | Clean, with the measured 80 ms |

A pair of machines' gap could only be recorded as one machine being cut off from all, which would have excused resets on
other links. A partition in the record can now name both sides.

## Release 0.3.0: 15% of calls across 64 machines

Earlier runs let 0.1% of calls leave a host, ran at peak with all services in one scheduling group, and showed 3.7 to 3.8 times TCP at 4, 14 and 56 machines. That says little
about a real fleet. With 15% leaving, small messages and an open loop, the first run gave 1.19 at 4 machines and 1.15 at 64, with p99s of 34 against TCP's 19 ms, and 173 against 142 ms.

The tunnels take about a core whichever path runs. Without them the lab's own CPU time falls from 1.57 cores to 1.02. The remote calls are probably most of what is left: each one wakes a service from a core that is
not its home. That was not profiled, and nor was the worse p99. One suspect is that a thread at home has `SCHED_BATCH`, and so does not preempt the tunnel's daemon.

The agents gave 121 verdicts of silence at 64 machines and 2 at 4. The links' gaps were not recorded in this run, and two machines were added to their network while it ran. Some requests took 13 s, so the gaps were probably real.

The run was repeated at `052d120`, after homes were sized by the length of a turn ([the table](figures-of-earlier-releases.md#speed-on-64-machines)). The gain hardly moved, to 1.21 and 1.17, so the size of the hearth was not what held it down.
The p99 at 4 machines drew level with TCP's. This time the 66 verdicts of silence all fell in the fleets of 4, and no call failed. They were not traced.
In the seconds around the destroyed machine the p99 was higher after than before, but it also reached 885 ms twenty seconds later with no fault, so the tunnels' stalls hide any effect.
The last 64 errors came in the report after the 2 s mark. Reports are a second apart, so that neither shows nor rules out a late error.

## The fault runs of release 0.2.0

### Faults on many machines

    sudo tools/lab/fleet_faults.py run --machines ADDRESS,... --machine N --key-file fleet.key --mtu 59000 \
        --start UNIX_TIME --folder record/N --doomed 3 4
    tools/lab/fleet_faults.py timeline record/*/ --paused 2 --destroyed 3 4 > record/machines.timeline
    build/lib/nearwire/chaos-check --clock-error-ms AS_PRINTED record

Each machine is two hosts of 20 VMs, with 12,000 Larkspur connections and an offered 2.2 GB/s in all, and a stream
program in each VM. A third of the streams' peers are anywhere in the fleet. Each machine causes its own migrations and
crashes for 60 s, except the doomed ones, whose records are lost. Whole machines are cut off, frozen and destroyed from
outside. Every machine pings every other 20 times a second, and those pings give the checker the times of these faults
and the error of the clocks. A gap of 1 s or more excuses resets on that link alone.

| | 53 machines of 6 cores (`6a9de72`) |
|---|---|
| Machines cut off for 5 s; frozen for 4 s; destroyed | 2; 1; 2 |
| Migrations; VM crashes; VM stops; programs killed; agents killed | 510; 102; 51; 102; 51 |
| Other gaps of 0.5 s or more in a link | 0 |
| Stream connections; their bytes checked | 11,430; 123 GB |
| Larkspur requests verified; failed; wrong | 17.0 million; 0.6 million; 0 |
| From a crash to its error, over 494 partners: median, worst | 0.15 s, 1.41 s |
| The clocks' error, at most | 80 ms |
| [Rules](../docs/guarantees.md) broken | None |

A request fails when it needs a service that is down or cut off. Larkspur's connections are judged on their bytes alone.

### The whole fleet on one machine

64 hosts, 2,560 VMs and 900 Larkspur services, on one machine of 8 cores, at commit `4626b2b`. The load is light: 1,000
connections and 5 requests a second a host, with a stream program in each VM.

    sudo nearwire lab up --hosts 64 --vms 40
    sudo nearwire lab chaos --existing-lab --seconds 60 --migration-rate M --programs 1 --calls 1 --pace 20 \
        --larkspur-connections 1000 --larkspur-rate 5

| | M = 10 | M = 600 |
|---|---|---|
| Migrations, with the long pauses | 14 | 604 |
| VM crashes; host crashes; agent kills; partitions | 30; 2; 6; 3 | 29; 2; 6; 3 |
| Stream bytes checked; Larkspur requests verified | 47 GB; 23,492 | 46 GB; 24,107 |
| From a crash to its error: median, worst | 0.12 s, 1.54 s | 0.15 s, 1.48 s |
| Bulk bytes due on rings; carried there | 9.3 GB; 99.4% | 9.3 GB; 99.2% |
| Rules broken, leaks and hung agents included | None | None |

## Reference: the lab

These are the present rules in full. The manual has the common cases.

### Migration

The source's agent seals the VM's shared memory, so that nothing more is written to it. The lab freezes the VM, replaces
that memory by a copy with ptrace, and moves the VM's link to the target's bridge. Then it tells the target's agent and
resumes the VM. `migrate --json` gives the time of each step, with the whole pause as `pause_ms` and the agents' part as `nearwire_ms`.

With `--criu`, CRIU dumps the VM's programs and restores them, with new sockets. Give them no pipe or terminal, which CRIU cannot dump. Their parent sees them killed.
A VM whose programs cannot be restored crashes. `lab chaos --criu` runs in PID and mount namespaces of its own, so other `lab` commands cannot enter its VMs.

A migration finishes even if its command or an agent is killed, but fails if the source has no agent for 10 s. If it fails before the link moves, the VM runs on where
it was. The VM dies if the source crashes before the end, or the target after the link has moved.

### Several machines

Labs of one shape can join into one network and fleet. Run this on each machine, with the same [key](../docs/fleet.md#joining-hosts)
and its own position in the list:

    nearwire lab up --hosts 2 --vms 20 --mtu 1450 --machines 192.0.2.1,192.0.2.2 --machine 0 --key-file fleet.key

VMs migrate only within their machine. Frames cross unencrypted in VXLAN, so keep `--mtu` 50 below the network's.

### Limits

- A lab has at most 256 hosts and 64,000 VMs, and a host 1,000 VMs. Joined labs of N hosts each may have 65,536 / N in all.
- VMs share the machine's kernel, files, users and process ids. No route leads out of the lab.
- A freeze makes `epoll_wait`, and socket calls with a timeout, return `EINTR`, which can fail an ssh login.
- A VM cannot migrate while a process that uses rings is being debugged, or may neither start a thread nor open two more descriptors.
