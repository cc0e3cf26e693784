# The chaos record and its checker

## The problem

A soak kills hundreds of programs with SIGKILL, and the promises are about exactly those moments: whether the
survivor saw an EOF, and whether it had read all that the dead end wrote. The record must therefore be exact up to
a kill, small enough for hundreds of gigabytes of traffic, and judged by a program that does not take the
product's word for anything.

## The record

| Option | What became of it |
|---|---|
| A log line for every call | Not built. At tens of thousands of calls a second it is gigabytes a soak, and it adds a system call to every ring access, which hides the races being looked for. |
| A log line at each checkpoint | Not built. After a kill the count of bytes written is only a lower bound, so an EOF after a few lost bytes would pass. |
| One fixed entry for each end, in a mapped file, updated after every call | Chosen. It makes no system call, and the count and the CRC-32 of what was read change in one store. |

Every byte follows from the connection's key. The reader only digests what it gets; the checker makes the stream
again and compares. The reader also keeps the first 32 bytes that differ, for diagnosis alone, and the checker
says which offset they belong to.

The share of bytes on rings is what an end read less what `TCP_INFO` says that its kernel received. The product's
own counters are not used, and would not survive a host's crash.

## The control

The rules were first run against plain TCP in a lab with no agents: 400 migrations, 3 pauses, 8 kills, 2
partitions and 10 GB broke none of them but "rings were used". With crashes added, the same lab gave 111 breaches
of the 2 s promise, so that rule bites. That run shared the machine with labs whose link changes took seconds,
so its times mean little.

Plain TCP sends a reset once. If the partner's VM is in a blackout just then, a partner that only reads waits for
ever, with or without Nearwire. The stream programs therefore set a keepalive, whose first probe comes at 4 s so
that it cannot stand in for the 2 s promise.

## Where the checker was wrong

These reports were of breaches that were none, or could not be told from none. The first three corrections have a test that plants
the real breach beside them. No limit was changed.

| Report | Cause | Correction |
|---|---|---|
| 7 resets between healthy ends | The ones read were connects to a VM that had crashed over 2 s before and was still down. The timeline had no starts in it. | Starts are recorded. An aborted connect is excused exactly while the peer is down. |
| 2 resets between reachable ends | Two partitions overlapped, and the VM was down during the first, so it was not on that one's list. | VMs that are down are listed, and overlapping partitions count as one. |
| A wait of 53 s after a pause of 16 s | Not established. TCP's retry at about 26 s may have met an ordinary blackout, which doubles the timeout again; the record could not tell that from a lost wake-up. | The run asks the kernel about every connection that has waited 3 s. The longer wait is excused only while the kernel says that it is retransmitting. |
| A wait of 12.9 s that began after a pause had ended | The kernel had 672 bytes unacknowledged and had made no retry yet. The likely cause is a 14.6 s pause taken for a round trip. | The kernel's first timeout counts too, on a connection that has met a pause, partition or loss. |
| Errors 8 s after a crash | The partner was frozen all that time, in a migration that had asked for 20 ms. Other labs held the kernel's lock on links. | A migration is a pause if it measurably was one, not counting time spent waiting for agents. |
| A wait of 6.2 s on plain TCP, after 10% loss | The kernel had packets in flight, and had not sent them again 5 s after its timeout. The likely cause is BBR's pacing: a socket paced to 400 B/s showed the same, with a timeout of 204 ms and a timer of 24 s. | The next retry is also read from the kernel's timer. |

## What it found in the product

| Symptom | Cause | Fix |
|---|---|---|
| 3 resets between two VMs that a partition had never parted | One moved, 23 ms after the healing, to a host that still held its verdict on their old host. | An arriving VM's peers are judged only by silence since its arrival. |
| No error 2.27 s after a host's crash | The partner had left its host, and the next agent heard of it 936 ms late, so nobody reset its sockets. | The old agent goes on with a departed VM until it is removed. |
| Errors 2.30 s and 2.59 s after a host's crash, in 2 of 13 | The partner's agent was killed while it counted unanswered probes, and its successor began the count again. | The count is stored. A kill 0.5 s after the crash still gave 2.19 s in the second soak. |
| Idle programs held up to 6 sealed channels and 1 MiB | A thread asleep in `accept`, or in `poll` on a listener alone, never heard of the seal. | Both now do, unless `accept` began before the process had a channel: the second soak still found that case. |
| At 64 hosts of 40 VMs the agents used 1,077 CPU-seconds in 3 minutes, and their supervisors killed them as hung | Each second they opened a file in `/proc/sys/net` in every VM. That lookup walks an entry for every namespace on the machine, under spinlocks. | The lookup is made only where the firewall tracks connections. The rerun restarted no agent. |
| One more descriptor for each VM at the end | The first fix for the last row kept that file open. | It is closed again. |
| Errors up to 2.44 s after a host's crash | A VM was on its way to that host. Its old host found the destination silent after 1.24 s, but reset nothing until the VM's process ended. | The lab now ends that process at the crash: see [crash detection](crash-detection.md). |

No run showed a wrong byte or a false EOF.

## The first soak was lost

It shared the machine with up to 45 other labs, which held VMs frozen for 10 to 20 s, and after 14 minutes it
deadlocked by the run's own fault. Programs were cloned straight into their VM's cgroup. Two were born into a frozen
one, before their `exec`, with copies of the lab's locks. They now start outside and join it. The 301 GB read up to
then were exact, and that run gave the third row above.

## The ring share of a small run

The short run in CI failed `rings-used` in two of six tries, once for Go (4.4%) and once for blocking calls (3.6%), with the same
seed. A style has two programs there, one or two bulk connections make most of their bytes, and whether those cross hosts depends
on timing. The rule was measuring the migrations' luck. With each connection weighing 1 MiB at most, four of the same records gave
Go 37 to 44% (7 to 15% by bytes) and no style under 23%. That cap was weaker than the rule before it: a style
whose bulk streams all stayed on TCP would pass on its small connections. It was replaced.

| Option | What became of it |
|---|---|
| Cap each connection's weight | Dropped, as above |
| Judge only connections whose VMs never moved | Not built. In the short run a VM moves every 3 s, and a bulk connection lasts longer |
| Ask `TCP_INFO` after every read | Not built. It adds a system call to every ring access |
| Record when each 64th of a stream was read, and where each VM ran | Chosen. It costs a store, and only the total on rings is needed from the kernel |

The 5% now counts by bytes again, leaving out only those read while the VMs were apart. Bulk bytes have a rule of their own, at
half. The total on rings includes bytes outside the slices that were due, so that rule errs towards passing.

| Short runs, 3 hosts of 4 VMs | All bytes on rings | Of co-resident bytes | Of the bulk bytes due | Verdict |
|---|---|---|---|---|
| Seven seeds, budgets of 1 to 64 MiB | 37 to 68% | 74 to 97% | 97 to 100%; the worst single end 66% | Held |
| Three seeds, with a guest changed never to leave TCP after its first MiB there | 10 to 27% | 30 to 44% | 3 to 20% | Broken 8 to 14 times each |

The 5% by bytes alone would have failed one of those three runs.

The bulk rule's first runs at 64 hosts, with rests of seconds between bursts, broke it for single ends (13 of 6,428 connections in
one). The first guess, a pool that shrinks during the rest, was wrong. In two small runs with such rests, all seven ends that had
under 80% of 0.5 MiB or more on rings were blocking readers. After 0.5 s such a reader disarms its ring and sleeps in the kernel, so
the next burst starts on TCP. That was left as it is, since the writer would have to wait for the reader to wake. The rule excuses
512 KiB after each such wait, for that style alone. The three runs with the changed guest still break it.

A large write has since learnt to wake such a reader with 1 KiB and put the rest on the ring, and the excuse is gone. Without it, three runs of
60 s on 2 hosts of 40 VMs, with rests of up to 1.2, 4 and 8 s and an ample budget, had 13.3 GB due. Rings carried 99.5 to 100%, and no end broke the rule.

## Requests that never end

Three soaks ended with a Larkspur request 30 to 219 s old, which was only reported. An age alone cannot be judged: a request crosses
13 connections, and some VM is nearly always in a pause. So the load now stops after the faults, and every Larkspur process must be
seen with nothing in hand within the 90 s that the streams get. With one store stopped by SIGSTOP, the breaches named the chain from
the gateway down to it. Reading Larkspur for this showed a wait of its own making: a restarted service queued calls for ever for a VM
that it had never reached. A connect that times out now fails them.

## The second soak

This and the run of 64 hosts predate the fixes for the leaks and the late errors that they found.

```
sudo nearwire lab chaos --seed 1 --seconds 1020 --hosts 4 --vms 40 --programs 1 --calls 2 \
    --larkspur-connections 12000 --larkspur-rate 300 --budget-mib 16 --go-stream build/tests/bin/chaos-stream-go
```

Commit 15937f7, on 24 cores of an AMD EPYC virtual machine with Linux 7.3. Other work kept the load average near
60, and other labs at times held up link changes for 6 s. **No byte was wrong or lost, but three rules were broken.**

| Faults in 17 minutes | |
|---|---|
| Migrations | 10,161, of which 448 paused the VM for 0.6 s or more (13 for 30 s); 107 more were cut short by a crash |
| Crashes | 503 of VMs, 21 of hosts |
| Agents | 102 killed, 34 frozen |
| Others | 204 programs killed, 51 VMs stopped, 51 partitions, 51 spells of loss |

| Rule | Result |
|---|---|
| `exact-bytes` | Held: 396 GB on 27,421 connections, and no wrong message in Larkspur |
| `honest-eof` | Held |
| `no-needless-reset` | Held |
| `crash-reported` | **Missed** for 8 of 2,850 partners, in 2 of the host crashes. The median was 0.18 s and the worst 2.44 s |
| `no-hang` | **Missed** 3 times, by waits of 5.4 to 6.2 s. In each the lab held an end frozen in a slow migration, which a host's crash then cut short |
| `nothing-leaked` | **Missed.** The agents' mappings and shared memory were back at 0, but they held 1,540 descriptors for 1,376 at the start. 8 idle programs, all blocked in `accept`, still mapped 15 sealed channels |
| `rings-used` | Held: 60% of the bytes between programs under Nearwire, and 58 to 62% for each style |
| `within-budget` | Held: 85% of the budget at most |
| `nothing-else-failed` | Held |

In one of the two late crashes, the partners' agent was killed 0.5 s after the host fell silent (2.19 s). In the other,
the dead VMs included one that was on its way to that host, and its partners heard only when the lab ended its
process, 2.3 s after the crash. The extra descriptors were one open file for each VM, which the agent no longer keeps.

### 64 hosts of 40 VMs

```
sudo nearwire lab chaos --seed 5 --seconds 30 --hosts 64 --vms 40 --programs 1 --calls 1 --pace 30 \
    --larkspur-connections 400 --larkspur-rate 3 --budget-mib 32
```

On the same machine, with the load made light enough for it: 299 migrations, 15 VM crashes, a host crash and 3 agent
kills. 30 GB on 4,331 connections were exact, 62% of them on rings. The worst of 60 partners had its error after 1.33 s.
The agents' descriptors, mappings and shared memory were back at their starting values. Every rule held but
`nothing-leaked`: idle programs still mapped 215 sealed channels.

## The third soak

Six runs on six machines of 8 cores. A trial of 15 s at the
full load kept every rule with 8% of the CPU idle, so the load was left as it was. That was too short to show that agents
can fall behind with arrivals, which spoiled four of the six runs. No run was repeated. [The cause](agent-under-load.md) was found later.

```
sudo nearwire lab chaos --seed N --seconds 420 --hosts 4 --vms 40 --programs 1 --calls 2 \
    --larkspur-connections 12000 --larkspur-rate 300 --budget-mib 16 --go-stream build/tests/bin/chaos-stream-go
```

Commit 75445d6, seeds 1 to 6, once each. Each run had its own lab on its own machine: a KVM guest with 8 AMD EPYC
cores, 32 GiB and Linux 7.3. **Two runs kept every rule, three broke some, and one never finished. In the five that
could be judged, no byte was wrong or lost.**

| Seed | CPU idle | Late crash errors | Worst crash to error | Long waits | Needless resets | Failed steps of the lab |
|---|---|---|---|---|---|---|
| 1 | 30% | 0 | 1.51 s | 0 | 0 | 0 |
| 2 | 16% | 8 | 4.75 s | 0 | 0 | 8 |
| 3 | 10% | 1 | 3.47 s | 2 | 0 | 166 |
| 4 | 12% | no verdict | | | | 670 |
| 5 | 33% | 0 | 1.68 s | 0 | 0 | 0 |
| 6 | 8% | 9 | 8.25 s | 58 | 4 | 506 |

Seed 4 was given up over 5 minutes after its faults should have ended. The checker refuses an unfinished record, so its
bytes were not checked, and the sums below leave it out.

| Faults in five runs of 7 minutes | |
|---|---|
| Migrations | 19,841, of which 673 paused the VM for 0.6 s or more; 1,299 more failed or were cut short by a crash |
| Crashes | 1,042 of VMs, 45 of hosts |
| Agents | 210 killed, 70 frozen |
| Others | 420 programs killed, 105 VMs stopped, 105 partitions, 105 spells of loss |

| Rule | Result |
|---|---|
| `exact-bytes` | Held: 843 GB on 61,395 connections, and no wrong message in Larkspur |
| `honest-eof` | Held |
| `no-needless-reset` | **Missed** 4 times, during a partition of a host that neither end was on |
| `crash-reported` | **Missed** 18 times, among 6,314 partners. The runs' medians were 0.16 to 0.30 s, and the worst 8.25 s |
| `no-hang` | **Missed** 60 times, by waits of up to 14.9 s |
| `nothing-leaked` | Held: no mapping or shared memory was left, in agents or idle programs, and no extra descriptor |
| `rings-used` | Held: 43 to 64% of the bytes between programs under Nearwire, and 39% or more for each style |
| `within-budget` | Held: 85% of the budget at most |
| `nothing-else-failed` | **Missed** 680 times, nearly all by migrations that an agent did not answer in time |

The runs with misses had the least idle CPU. In them an agent falls behind with arrivals, the lab
repeats each unanswered one, and the agent works through the repeats too. Seed 6 logged 14,000 admissions for 4,026
departures, where seed 1 logged 5,032 for 4,221. In seed 4 an agent was still admitting VMs 110 s after the last
recorded fault. What first puts an agent behind was not established.

- 58 of the 60 waits and 12 of the 18 late errors had an end in a migration that failed or was cut short. Four late errors
  were beside a frozen agent, and took over 2 s even without the time for which it was frozen.
- One VM, with two of the needless resets, was traced. It had left a host 16 s before that host was cut off, but its
  migration was stuck. Both its old and its new agent then reset connections of it.
- In seeds 2, 3 and 6, Larkspur ended with a request that was 30, 219 and 146 s old. No rule judges that, and it was not traced.

Commit bfa2c36 adds one fix to the guest. It ran for 45 s on the five free machines, with seeds 11, 12, 13, 15 and 16:
2,059 migrations, 115 VM crashes, 5 host crashes and 123 GB, all exact. Four runs kept every rule. Seed 16, on the machine
of seed 6, stalled in the same way, with 114 failed steps, 22 long waits and one error after 5.43 s.

## What the soak cannot see

A review of the checker against each promise found two gaps. The stream programs never fork, exec or pass a socket. And `honest-eof`
accepts an EOF from a killed peer without asking whether that peer died on unread bytes. So `tests/chaos/soak_hands.py` was written,
with its own programs, record and rules. It passes on plain TCP, and found a false EOF in 0.1.0 in its first 150 s.

While full soaks kept every rule about bytes, that soak and a reading of the guest found these. Each was then shown by a short program
of its own.

| Symptom | Found by | Cause | Fixed in |
|---|---|---|---|
| A child got `ECONNRESET` though its peer had read everything and closed | Reading | After a fork with the agent away, the child took any FIN for a loss | 11f63a1 |
| **Repeated bytes:** `hellohello world`, in 0.1.0 too | Reading | A child was killed while it waited for a hand-back. The agent queued the bytes, and the parent also read them from the residue | 81531e6 |
| Repeated bytes again, twice in 150 s | The soak, once it killed children | The child of a `vfork` asked after that hand-back through a descriptor that it had closed | 09226cd |
| **A false EOF**, in 244 of 573 tries of a race of 1 ms | The soak | The reader died as the writer passed its socket on, and the agent's answer was taken for safety | bdfa47e, 6b7f14c |
| `epoll_wait` gave `EBADF` | The soak | The child of a `vfork` read the agent's messages, so the parent's state named descriptors that only the child had | 4ad89cc |
| An eventfd's event had a socket's mask | 1,200 random epoll programs, compared with the kernel | The two had the same `data` | 781836e |

Wrong guesses: that a lagging epoll registration would report a stale `data` once another took it (the guest ends the lag first), and that a
hand-back after a host's crash would make a socket look recently heard (its error came after 1.42 s, with the others).

After the fixes, 7,021 tries of that race had no wrong ending. They mixed five ways to end, eight ways to hand over, and kills, pauses and
drains of the agent.

| Seed | Commit | Seconds | Read | Breaches |
|---|---|---|---|---|
| 1, 3 | b345e85, 87ea2e6 | 40, 240 | 9.1 GB | None. These had no slow last reader, forking server or killed child |
| 5 | 063feb7 | 150 | 6.0 GB | A false EOF |
| 5 | 98aa0d1 | 150 | 6.0 GB | A needless reset; `EBADF` |
| 6, 8, with a drain every 0.1 s | 2212287 | 40, 40 | | `EBADF`, 3 and 2 times |
| 7, the same under `strace`, with no migration | 2212287 | 30 | 2.1 GB | None |
| 8, the same with a trial fix for `EBADF` | | 120 | 8.4 GB | Two false EOFs |
| 10, upgraded from 0.1.0 under load | | 70 | 2.6 GB | None, but that the old programs stayed on TCP |
| 11 | 60cb5f1 | 150 | 8.3 GB | Repeated bytes twice, and two needless resets |
| 12, with four threads a process | d3bc658 | 120 | 7.3 GB | None |
| 13 | df2a51d | 300 | 13.3 GB | One report, which was the judge's mistake: a connection was accepted 1 ms after its caller's crash. It now dates from the call |

Seeds 2 and 4 were lost, to a rebuild under the run and to a stuck `lab up`.

## Full soaks before the last

The command and the machines are those of [the last soaks of 0.2.0](checking-0.3.0.md#the-last-soaks-of-020). Each seed ran once.

| Commit | Seed | Seconds | Bytes checked | Worst crash to error | Breaches |
|---|---|---|---|---|---|
| 98aa0d1 | 9072 | 1,080 | 434 GB | 2.11 s | 2 late errors |
| 98aa0d1 | 9073 | 1,080 | 411 GB | 1.55 s | None |
| 98aa0d1 | 9074 | 1,080 | 431 GB | 1.62 s | None |
| 60cb5f1 | 9172 | 1,080 | 414 GB | 1.83 s | None |
| 60cb5f1 | 9173 | 1,080 | 428 GB | 1.86 s | None |
| 60cb5f1 | 9174 | 780 | 312 GB | 1.63 s | None |
| 74da747 | 9272 | 1,080 | 426 GB | 1.68 s | None |
| 74da747 | 9273 | 1,080 | 422 GB | 2.09 s | 2 late errors |
| 74da747 | 9274 | 1,080 | 424 GB | 1.75 s | 58 needless resets |
| fbb85a0 | 9372 | 1,080 | 427 GB | 1.64 s | None |
| fbb85a0 | 9373 | 1,080 | 415 GB | 1.86 s | None |
| fbb85a0 | 9374 | 1,080 | 425 GB | 1.54 s | None |

Seed 9072's late errors followed crashes of hosts, beside a frozen agent in one case and a migration with loss in the other. They were not traced.
They fit a host that reboots before its verdict, which 6727829 and 7a62ec7 changed.

Seed 9273's came from one crash. The VM died on a host that had not yet been told of it, and 0.4 s later that host was cut off, so its
partners there had to wait for the verdict on its old host. That has since been [fixed](crash-detection.md#a-vm-that-dies-between-two-hosts).

In seed 9274 one host was cut off for 712 ms and, 0.1 ms later, for 710 ms more. The agents saw one partition of 1.42 s, and reset what crossed it.
The checker then joined only partitions that overlap.

## Partitions back to back

That was no rare chance: a fault that waits for a host begins 0.1 ms after the last one lets go of it. Eighteen timelines held 423 short
partitions, and two such pairs. So the checker invented breaches. The gap that the agents need was measured in the simulation, with three
cuts of 0.99 s in a row, as the runs in 100 with a verdict:

| Hosts | No gap | 20 ms | 50 ms | 80 ms | 100, 110, 150 and 200 ms |
|---|---|---|---|---|---|
| 2 | 100 | 81 | 47 | 8 | 0 |
| 4 | 100 | 87 | 80 | 23 | 0 |
| 12 | 100 | 90 | 89 | 34 | 0 |

That is the time between probes. The checker now joins partitions less than 100 ms apart, and counts only the time cut off towards its
1 s. Not joining had hidden nothing: the rules for crashes and waits add up each partition's own time, wherever it lies.

One thing can still hide a reset. A partition is recorded from before the lab's first command to after its last, so a slow lab lengthens
it. One of the 423, meant to last 0.7 s at most, was recorded as 1.28 s, and none of the others passed 0.81 s.

## Two short streams on TCP

Seed 9404 broke `rings-used` twice in its first seconds. The budget was first sampled 2 s after them, and was then 86 to 89% granted. So our
first guess was a spent budget that the record did not show, and the run now samples for as long as there is traffic. As a control we ran
that start with a budget of 512 MiB, and the same stream stayed wholly on TCP in one run of three. The cause was
[in the agent](agent-under-load.md#a-storm-that-meets-a-quiet-agent).

With these fixes, at 4626b2b, both seeds ran in full again, once each, and kept every rule. A seed fixes the schedule but not the victims, so this does
not repeat the old failures exactly.

| Seed | Budget | Migrations | Bytes checked | Worst crash to error | Bulk bytes due on rings; carried there |
|---|---|---|---|---|---|
| 9273 | 16 MiB | 10,800 | 421 GB | 1.85 s | 0.05 GB; 100% |
| 9404 | 256 MiB | 10,788 | 400 GB | 1.54 s | 80 GB; 99.9% |

The usual 16 MiB is nearly always spent, which leaves the rule for bulk almost nothing to judge. The runs of [64 hosts](scale.md#the-whole-fleet-on-one-machine),
for which the 512 KiB had been excused, also kept it.

## The soaks before 0.2.0

Each seed ran once, on a KVM guest with 8 AMD EPYC cores. [The manual](promises-of-0.5.0.md#the-manuals-account-of-the-soaks) has the commands. No byte was wrong in any.

| Commit | Seed | Run | Bytes checked | Worst crash to error | Breaches |
|---|---|---|---|---|---|
| 251bf0d | 9401 | 1,080 s | 396 GB | 1.59 s | None |
| 251bf0d | 9404 | 1,080 s | 428 GB | 1.54 s | `rings-used`, twice |
| 251bf0d | 9474 | 600 s | 251 GB | 1.69 s | None |
| 251bf0d | 9472, 9473 | Beside hogs | 235, 236 GB | 1.72, 1.72 s | None |
| ba8cc4b | 738291 | 150 s, on 32 cores | 65 GB | 1.52 s | None |
| 9c69822 | 61501 | 1,080 s | 418 GB | 1.74 s | **A needless reset; a wait of 6.2 s** |
| 9c69822 | 61602 | 1,080 s | 425 GB | 1.76 s | None |
| 9c69822 | 61703 | Beside hogs | 234 GB | 1.71 s | None |
| 9c69822 | 61810 | 300 s, 256 MiB | 121 GB | 1.79 s | None |
| 9c69822 | 61512, 61612 | 240 s of host faults | 103, 107 GB | 1.55, 1.74 s | None |
| 3641997 | 62501, 62601, 62701 | 16 MiB, 256 MiB and host faults; stopped after 170 s for a newer commit | 69, 73, 68 GB | 1.65, 1.38, 1.64 s | None |
| f1414da | 63501 | 1,080 s | 431 GB | 1.71 s | None |
| f1414da | 63601 | 1,080 s, 256 MiB | 434 GB | 1.71 s | None |
| f1414da | 63702 | Beside hogs | 235 GB | 1.68 s | None |
| f1414da | 63701 | 420 s of host faults | 184 GB | 3.00 s | **5 late errors** |
| f4fced7 | 64501, 64601, 64701 | 16 MiB, 256 MiB and beside hogs | 408, 412, 227 GB | 1.77, 1.67, 1.94 s | None |

Runs of host faults add `--host-crash-rate 6 --agent-pause-rate 12 --partition-rate 12 --agent-kill-rate 12 --migration-rate 200`.

- **The needless reset** came from [a verdict that outlived its boot](crash-detection.md#a-verdict-that-outlived-its-boot). 3641997 fixed it.
- **The wait** began just after a spell of 6% loss. The caller's kernel held 8,192 bytes with no packet in flight, so the checker saw no retry to
  excuse it. We ran 450 callers with the same message sizes on plain TCP, through 20 such spells. They had 80 waits of over a second in that
  state, and the longest took 6.16 s. So it is the kernel's, which ran BBR. Our guess was a tiny pacing rate, but the ten longest showed 4 MB/s
  or more, and the cause was not traced further. The rule was left as it is.
- **The late errors** are unfixed. The checker prints three of the five, and those came from one crash. Their peers started on host2 while host0's agent was
  frozen. Host0 was cut off 21 ms after that agent resumed, when host2's was frozen too. Its verdict then reset other connections of the same VMs and left
  these, so it seems never to have had the peers' records. Host2 crashed during the cut. After the healing both other agents were frozen, one of them
  from 0.6 s on, and the errors came when the addresses were used again.

### Kills aimed at hand-backs

| Commit | Seed | Seconds | Faults besides migrations | Kills in a hand-back | Read | Breaches |
|---|---|---|---|---|---|---|
| 7e1d647 | 14 | 300 | The mix of that time | Not aimed | 16.8 GB | 3 resets, each as an agent died in a hand-back |
| fbb85a0 | 15 | 300 | The same | Not aimed | 18.1 GB | None |
| 9c69822 | 61805, 61704 | 240, 300 | The usual mix | 14, 21 tried | 14.7, 19.2 GB | None |
| 9c69822 | 61806 | 300 | Those kills, and VM crashes | 84 tried | 14.2 GB | None |
| 9c69822 | 61807 | 300 | Kills and reloads | 61 tried | 21.7 GB | None |
| 9c69822 | 61808 | 180 | Each kill followed by another, a pause or a migration | 5 | 9.2 GB | Rings carried 2% |
| 9c69822 | 61809 | 240 | The same, and VM crashes | 213 | 10.0 GB | None |
| 8ae8bab | 61011 | 12, on 32 cores | Those kills, and of the successor too | 8 | 0.2 GB | None |
| 3641997 | 62801 | 300 | The same | 416 | 20.3 GB | **A false EOF** |
| f1414da | 63801 | 300 | The same | 402 | 21.7 GB | None |
| f1414da | 63803 | 300 | The same, with pauses and VM crashes | 101 | 10.8 GB | None |
| f1414da | 63802 | 300 | The usual mix | 22 | 19.4 GB | None |
| f1414da | 63804 | 120 | The usual mix, `--plain` | | 8.2 GB | None |
| f4fced7 | 64801, 64802, 64803, 64702 | 1,440 in all | [Four mixes](checking-0.3.0.md#the-last-soaks-of-020) | 1,015 | 89.1 GB | None |

Seeds 61808 and 61809 used a trial script, which sent SIGTERM in a third of its kills. The first was that script's mistake: a single extra
migration left the two VMs apart for the rest of the run.

No kill in a hand-back cost a connection. The false EOF needed only a restart, and [a reader that died during it](lost-bytes.md#a-seal-is-not-a-linger).
It took some 650 restarts in one run to meet it, where the usual mix has about 60. A test then showed it 5 times in 5, and f4fced7 fixed it.

## Checking the tests

Every change to a test or to the checker since bcee538 was reviewed apart from its writing, and so were three older ones.

| Change | Finding |
|---|---|
| A VM's crash dates from its link's cut (01ce65d) | Sound. Until then its kernel answers, and its agent can know nothing. In seed 61501 the cut took 0.7 ms at the median, and over 1 s twice in 538 |
| The hand-over soak dates a connection from its call (7e1d647) | Sound. It admits only an end that was accepted after its caller's crash, which must still fail within 2 s |
| `backlog_test` | It failed for three planted bugs: one caller a pass, every VM in each pass, and commands that give no precedence. It passed with the worker's lateness and delays both unwired, so e7909e8 added cases for those |
| `take_over_test` for `ThePeerIsResetWheneverTheAgentDies` | Stricter. The old claim also held, in a trial at each of 57 steps: once the holder gives up, a late successor resets the peer |
| Partitions under 0.1 s apart count as one; the budget is sampled from the start | Both excuse more, for the reasons above. A run with 256 MiB makes up for the second |
| Redis with BGSAVE; the reused address; the isolation test's wait | As strict. On plain TCP, binding a port that `connect` had shared gave `EADDRINUSE` |
| Three of Go's tests run on one thread; the short transfers and Go's suite run alone | The same assertions, with less contention |
| `fleet_crashes` runs alone | The same assertions. Its one error after 2.34 s, on an overloaded machine, was never shown to be the test's fault |
| Two tests of kills in hand-backs | They could pass with no kill. One now counts them. `chaos.hands` makes too few tries for that |
