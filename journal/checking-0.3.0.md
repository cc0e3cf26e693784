# The independent check of 0.3.0

The guest, the agent's restart and crash detection were all rebuilt for 0.3.0. The check was made by a model that wrote none of that
code. It ran [both soaks](../docs/guarantees.md) with fresh seeds, each seed once, on KVM guests with 8 AMD EPYC cores, 32 GiB and
Linux 7.3. [The chaos checker](chaos-checker.md) tells how the soaks were built. [The second check](#the-second-check) has the latest results.

## The runs

A *full* run is the manual's command. A *stress* run has 3 hosts of 12 VMs, 64 MiB, and 90 agent kills a minute. No run of this soak had a wrong byte or a false EOF.

| Seed | Commit | Run | Bytes | Worst crash to error | Breaches |
|---|---|---|---|---|---|
| 70001 | 07c3eef | Full, 120 s | 50 GB | 1.51 s | 2 resets; 2 of `rings-used` |
| 70002 | 07c3eef | 4 hosts of 8 VMs, 120 s | 35 GB | 1.47 s | 2 of `rings-used` |
| 70003 | 07c3eef | Full, 16 MiB, 180 s | 66 GB | 2.003 s | A hang of 11.5 s; 1 late error; 4 of `rings-used` |
| 70004 | 07c3eef | Stress, 150 s, with more stalls, full disks and limits | 53 GB | 2.95 s | 8 resets; 5 late errors; 2 of `rings-used` |
| 70005 | 07c3eef | Full, 180 s | 72 GB | 1.94 s | 1 `ECONNABORTED`; 14 of `rings-used` |
| 70006 | b935e89 | Stress, 150 s, with no queues or disk faults | 48 GB | 1.92 s | 4 of `rings-used` |
| 70007 | b935e89 | Full, 180 s | 74 GB | 1.48 s | A hang of 7.5 s; 22 of `rings-used` |
| 70008 | dc2b784 | Full, 240 s. Its host stole a fifth of the CPU, and it took 436 s | 86 GB | 1.58 s | 1 reset; 1 `ECONNABORTED`; 21 s on TCP after a queue; 1 of `rings-used`; 577 faults found no free VM |
| 70009 | dc2b784 | 2 hosts of 16 VMs, 16 MiB, 240 s, migrations alone | 118 GB | | None |
| 70010 | 8ee19d0 | Full, 420 s, 9% idle | 141 GB | 1.65 s | 1 reset, not traced |
| 70010 | 8ee19d0 | Full, 480 s, overloaded by other runs | 145 GB | 4.9 s | 1 late error; 1 `ECONNABORTED`; 8 waits, not traced; 2,008 faults found no free VM |
| 70011 | 8ee19d0 | Stress, 300 s, beside that run | 67 GB | 2.89 s | 37 late errors; 1 reset. Its last four rules were not read |
| 70012 | bf69a13 | Full, 210 s | 94 GB | 2.17 s | 1 late error, not traced |
| 70013 | bf69a13 | As 70004, 210 s | 73 GB | 4.68 s | 18 late errors; 8 waits; 4 resets; 4 of `rings-used`. The two waits that were read followed a memory limit |
| 70021 | 7e5a56f | Full, 480 s | 186 GB | 1.98 s | Waits of 6.8 s and 12.9 s, with bytes unsent in the kernel and none in flight |
| 70022 | 7e5a56f | Full, 16 MiB, 480 s | 188 GB | 1.65 s | None |

At 7e5a56f rings carried 82% of the bytes between co-resident VMs with 256 MiB, and 38% with 16 MiB. In 0.2.0 they carried 95% and 87%.

The soak of sockets that change hands had 24 pairs. *Kills* means `--rest 0.5` and a mix with most faults aimed at the agent.

| Seed | Commit | Run | `NEARWIRE_EAGER` | Bytes | On rings | Breaches |
|---|---|---|---|---|---|---|
| 70101 | 07c3eef | 100 s | | 6.2 GB | 1% | Too little on rings |
| 70102 | 07c3eef | Kills, 100 s | | 7.3 GB | 1% | The same |
| 70103 | 07c3eef | 90 s | `1` | 5.1 GB | 15% | None |
| 70104 | 07c3eef | Kills, 120 s | `1` | 8.2 GB | 15% | None |
| 70105 | 07c3eef | Kills, pauses and crashes, 150 s | `wait` | 5.0 GB | 12% | 1 reset |
| 70106 | b935e89 | 100 s | | 4.6 GB | 2% | **A false EOF**; too little on rings |
| 70107 | b935e89 | Kills, 100 s | `wait` | 5.7 GB | 16% | None |
| 70108 | dc2b784 | 240 s | `1` | 13.9 GB | 12% | None |
| 70109 | dc2b784 | Kills, pauses and drains, 240 s | `wait` | 15.4 GB | 10% | None |
| 70110 | bf69a13 | 210 s | `1` | 10.1 GB | 15% | **A skipped byte** |
| 70121 | 7e5a56f | 420 s | `1` | 23.7 GB | 12% | 1 reset |
| 70122 | 7e5a56f | 420 s | | 24.6 GB | 2% | Too little on rings |
| 70123 | 7e5a56f | Kills, 450 s, overloaded | `1` | | | A migration met an unsealed channel, so the run was not judged |
| 70124 | 7e5a56f | Kills, pauses and crashes, 450 s, overloaded | `wait` | 6.9 GB | 10% | 4 resets |
| 110 to 116 | With the first two fixes below | Seven of 200 s, four with only forks, passes and large reads | `1` in five | 309 GB | 8% to 68% | None |
| 120 to 123 | ff7d0e2 | Four of 240 s | `1` | 57 GB | 12% to 14% | 1 reset, in a child's read 0.1 s after a migration. Not traced |
| 124, 125 | ff7d0e2 | Two of 240 s, with only forks, passes and large reads | `1` in one | 154 GB | 63% to 67% | None |
| 126 | ff7d0e2 | 240 s | | 14 GB | 2% | Too little on rings |

With default settings most of these connections are now judged too short to pay for rings, so the soak misses its bar of 5% and tests few hand-overs.
The bar was left alone, and the soak is run with `NEARWIRE_EAGER` as well.

Two last chaos runs of ff7d0e2, of 240 s each, broke a rule each. With seed 127 an error came 2.26 s after a host had crashed under 11% loss, while
its VM migrated. With seed 128 a stream program died of `bad_alloc` under the `rlimits` fault, which reset its peer. Neither was traced.

The skipped byte came once in some 50,000 ends. With only forks, passes and reads of megabytes, it came three times in a minute.
The child's `/proc/PID/fdinfo` then showed that its parent had no lock. We first suspected `splice`, then the removal of marks for CRIU,
and then a reader that overtakes its ring. All three were wrong.

## What they found

| Breach | Cause | Outcome |
|---|---|---|
| A byte was skipped, with no error (70110) | A process that was passed a socket which it already held took the copy for another socket. Closing the copy dropped the process's holder mark unnoticed. A later child then counted as alone, took a slot, and exited on a ring byte. 0.2.0 kept the byte | Fixed: a process sets its mark again whenever it takes a slot. `chaos.passed_copies` shows it with default settings |
| A clean EOF after lost bytes (70106) | A reader died on unread bytes, and a second error reached its writer after the FIN. The guest trusted the kernel to report that error, but after a FIN a read returns 0 first. A keepalive was enough, and 28 of 32 ways of looking were wrong. 0.2.0 gave a reset | Fixed in a4aba25. `chaos.second_errors` compares all 32 with TCP |
| A blocked reader slept on with bytes in its kernel queue (70003) | Probably a lookout's request for the bell, which its predecessor wiped. A benchmark found that race at the same time | Fixed in 4372e8f |
| The same, after that fix (70007) | Unknown. It ended at a migration's seal. 1.8 million blocking rounds over 35 drains did not repeat it | **Open.** It did not recur at 7e5a56f |
| Resets after a restart with a full state folder (70004) | The stale file listed an address's old owner, whose death each new worker dated afresh | Fixed in 260cddc |
| `ECONNRESET` for EOF, after every byte was read (70004, 70008, 70105) | Unknown. Two followed a migration, and one a child's read. The suspects are a reset-on-close that stays, and a parted copy that lacks its mark | Fixed later: [three causes](needless-resets.md) |
| Resets as a socket was passed (70121, 70124) | A sender waits a second for a hand-back before it wraps the socket instead. That second also bounded a hand-back that had begun, so an agent frozen in the middle cost the connection | Fixed: one that has begun gets the whole 5 s |
| A sleeping peer never woke, in 9 of 40 labs on overloaded cores | A child that was ending its rings had cleared the peer's request to be woken, and was killed before it woke it. No agent hears of a child's death | Fixed: a socket that may be shared wakes without clearing. None of 40 hung then. The test kills a traced child at each of its first 12 system calls |
| A confirmed departure left a channel unsealed (70123) | Agents were being killed and reloaded. Reading found [three ways](a-sleeper-without-a-bell.md#a-confirmed-departure-with-an-open-channel) | All three are closed |
| Resets of a new owner's connections (70001) | From reading: a frozen agent woke to the news of a death, and a queue held up that of the next owner | A limit |
| Errors after 2.7 s (70004) | A worker that starts in a stalled state folder serves nothing, and a departure waited for it with its VM frozen | A limit |
| Errors after 2.003 s and 2.95 s (70003, 70004) | Both VMs died while migrating. In the first the whole lab stood still for a second. The second also had a reused address, an agent's kill, loss and a split | A limit |
| `ECONNABORTED` for a crash (70005, 70008) | Both were read within 0.4 s of an agent's restart. The crash mark dies with the worker | A limit |
| Messages of about 1 MiB, under half on rings | Pools grew by a quarter for each message | Much reduced by 36d6bba and 2df0db9 |
| A service that never used rings again (70101) | Its level rose with each loss, and only an offer could lower it | Levels sink with time since e7ff43e |

Some of the checker's own steps were wrong. It guessed at a missing fence for the second hang, and the code has that fence. It first blamed
the skipped byte on a splice, because the soak's record names no step for its one-byte pings. A watcher for stuck readers took a
quarter of the CPU in seeds 70008 and 70010, and caught nothing. Seed 70010 was also started on a second machine by mistake, beside 70011.

## The tests that changed

Every change to an existing test since 76ab6bf was read, except the simulated fleet's harness, the fuzzers and the text of the two models.
No test file was deleted. These became less strict, or went.

| Test | Change | Finding |
|---|---|---|
| `rings-used` | Ends whose bursts exceed 1 MiB were left out of the rule for bulk | Too wide, since such an end could stay wholly on TCP. It now owes a ring's worth of each burst. That is still less than 0.2.0 asked, because a socket must now take what TCP's would |
| `crash-reported`, `no-hang`, `rings-used` | Excuses for queues, splits, cut agents, stalled VMs and limits | Sound. Each applies only to a new fault. One is generous: any host's queue excuses a late error after a host's crash |
| scp, PostgreSQL and nginx in `programs` | 3.5 MiB of each burst may take TCP | It follows from the new flow control. For nginx it excuses up to 7 of every 96 MB, so the bar of 90% is in effect about 83% |
| `chaos.hands` | It runs with `NEARWIRE_EAGER=1` | It now tests more hand-overs. But it no longer shows that default settings reach 5%, and they do not |
| `Reading.WaitAllFindsItsWayBackToTheRing` | It is left out under emulation | It needs a reader of over 32 MB/s, and still runs natively |
| Go's library tests | Five tests whose server stops reading no longer count towards the share on rings | It follows from the new flow control. Their results are still compared |
| `SpuriousEdge`, three `LowWater` cases, the random sequences | One extra edge is allowed after a hand-back | A real loss of exactness, chosen and documented. The edge must be single and have the true mask |
| The random sequences | A standing child is dismissed before a half-closed peer dies | It steers round a known difference, in steps that are new |
| `test_a_hand_back_outlasts_the_agents_absence` | The agent is away for 2 s, not 7 s | It follows from the new limit of 5 s |
| `test_children_and_agents_are_killed_in_the_same_hand_backs` | Every fourth successor may finish | The same |
| `test_an_idle_epoll_loop_lets_go_of_a_channel…` | It may keep one page until its next call | Weaker, and bounded by a new assertion |
| `test_totals_are_exact…` | Two pairings are expected, not four | Sound. Rings now outlive a restart |
| `Budget.BusyChannelsLeaveRoomForNewOnes`, `GrowthDoubles…` | Up to 10,000 rounds; steps above 32 blocks are free | The bounds on the result are the same |
| `Backlog`, `Budget.ASurvivor…`, `Recovery.FromAStale…` | They wait for work that moved to the background | Sound |
| `Vectors.PositionedForms…`, the cases' 30 s alarm | They follow an old kernel, and an emulator | Sound |
| Go's library tests | `NEARWIRE_EAGER=wait` replaces `1` | The same waiting as before, under a new name |
| `transparency.c` | One check is skipped in the first pass on glibc before 2.25 | Such libcs were not tested before |
| `AProcessWithAnIoUringIsRefused`, `KnowsWhichGoBuiltIt` | Deleted | Their mechanisms are gone. `raw.io_uring` covers the first |
| `AgentsOfTheFirstVersion…`, `AReleasedAgentsNote…` | Deleted | They were for 0.1.0. Tests against 0.2.0 replace them |
| `NoResetWaitsForAnotherVmsChallenges` | Replaced | The new test is stricter, since its VM holds a socket's lock. It is skipped before Linux 6.9 |
| `APeerIsAskedAtOnceIfItsLastWords…` | Deleted | Its mechanism is gone, and every presumption now asks |

## The second check

Another model that wrote none of the code repeated the check after the next round of fixes, on the same kind of machine. Each seed ran once.
The last change to the product was dccfb9c. **No run had a wrong byte or a false EOF, but only two of the eleven full runs under Nearwire broke no rule.**

The first soak's checker had gained excuses since a184589, so each record was also judged by that commit's checker. Both leave out
the time of the second faults that they know, so a program waited at least as long as either says.
A `--plain` run has agents that report crashes, and programs outside Nearwire.

| Seed | Commit | Run | CPU idle | Bytes | Worst crash to error | By the earlier checker | Breaches |
|---|---|---|---|---|---|---|---|
| 80001 | 9a21d1f | Full | | 186 GB | 1.77 s | 1.78 s | None |
| 80002 | 9a21d1f | Full, 16 MiB on half of the hosts | | 179 GB | 1.54 s | 2.66 s | 24 KiB over the budget |
| 80003 | 9a21d1f | Stress, 210 s | | 69 GB | 1.49 s | 1.60 s | 1 `connect` reset |
| 81001 | 81929a1 | Full | 26% | 182 GB | 3.33 s | 3.36 s | 12 late errors; a wait of 6.8 s |
| 81002 | 81929a1 | Full, 16 MiB on half | 20% | 178 GB | 1.56 s | 2.20 s | 44 KiB over the budget; waits of 6.2 s and 10.2 s |
| 81003 | 81929a1 | Stress, 210 s | 63% | 66 GB | 1.65 s | 1.70 s | None |
| 81004 | 81929a1 | Full | 25% | 188 GB | 2.10 s | 2.10 s | 1 late error |
| 81005 | 81929a1 | Full, 16 MiB on half. No migration ended for 18 s | 13% | 165 GB | 1.76 s | 1.76 s | A wait of 26.8 s; 14 of `rings-used` |
| 82001 | 627fd07 | Full, 16 MiB | 15% | 175 GB | 1.62 s | 1.62 s | A wait of 6.8 s |
| 82002 | 627fd07 | Full, 16 MiB | 17% | 181 GB | 2.43 s | 2.43 s | 2 late errors; 1 `connect` reset; 2 of `rings-used` |
| 81006 | 627fd07 | Full, `--plain`, 780 s | 8% | 260 GB | 2.20 s | 2.52 s | 3 late errors |
| 83001 | dccfb9c | Full | 9% | 161 GB | 2.50 s | 3.14 s | 1 late error; 1 of `rings-used` |
| 83002 | dccfb9c | Full, 16 MiB | 14% | 172 GB | 4.12 s | 5.93 s | 10 late errors; 5 of `rings-used` |
| 83003 | dccfb9c | Full | 10% | 178 GB | 1.57 s | 2.21 s | None |
| 83004 | dccfb9c | Stress, 210 s | 53% | 65 GB | 2.13 s | 2.26 s | 1 late error |
| 83006 | dccfb9c | Full, `--plain`, 780 s | 6% | 252 GB | 2.77 s | 2.77 s | 1 late error; a wait of 6.5 s across a broken migration |

The second soak ran four times at each of three commits, for 240 s with 24 pairs, and two runs at a time. One of each two had `NEARWIRE_EAGER=1`.
The last two of each four had `--rest 0.5`, with most faults aimed at the agent. No end read a wrong byte, hung, or was reset without cause.

| Seeds | Commit | Ends | Bytes | On rings by default | On rings when eager |
|---|---|---|---|---|---|
| 80101 to 80104 | 9a21d1f | 35,165 | 54 GB | 3%, 2% | 14%, 11% |
| 81101 to 81104 | 81929a1 | 32,314 | 48 GB | 3%, 3% | 13%, 12% |
| 83101 to 83104 | dccfb9c | 32,962 | 49 GB | 3%, 2% | 14%, 10% |

So all six runs with default settings failed the soak's bar of 5%.

### What it found

| Breach | Evidence | Outcome |
|---|---|---|
| A host passed its budget (80002, 81002) | A new slot in an old channel took a page without asking the budget. We first suspected adoption, since four of five such samples followed a worker's kill | Fixed in f5553b7. The three later runs with 16 MiB stayed within it |
| Errors 3.4 s after a host's crash (81001) | Two of the other three agents were cut off. One had missed a VM's move away from that host, and took its packets for the host's life | Fixed in dccfb9c. [Fleet](../docs/fleet.md#when-an-error-is-late) has the narrower cases that remain |
| Seven errors up to 6.4 s after a host's crash (83002) | The partners' worker was killed at 1.4 s and again at 4.9 s. Its first successor reset some sockets, and left these alone for 2.3 s | **Open.** Not traced |
| Errors of 2.1 to 2.4 s after a VM died in a migration (81006, 82002, 83002) | In the last two the lab had delayed the move's events by 0.8 s and 0.7 s. In the first the partners' worker was killed | **Open.** Not traced |
| An error of 2.10 s (81004) | The partner migrated, with a pause of 30 ms, just before its host's verdict. Seed 127 was alike | **Open.** Not traced |
| An error of 2.50 s (83001) | The workers of both hosts were killed, and one took 5.2 s to start. The lab took 4.5 s to crash the VM | **Open.** The machine was overloaded |
| Errors of 2.13 s and 2.77 s (83004, 83006) | Each partner's host had an inward queue. In the first the two workers were killed five times, and the whole wait was 6.7 s. In the second the host rebooted after 1 s | **Open.** Not traced |
| A `connect` to a living VM was reset (80003, 82002) | Each called the new owner of a dead VM's address. The caller's host had an inward queue of over 1.2 s, and its worker was killed | **Open.** Probably the news of the new owner waited in the queue |
| Four waits of 6.2 to 10.2 s (81001, 81002, 82001) | Each followed loss or a queue. The sender's kernel held bytes with none in flight, and the receiver's held none | Probably the kernel's BBR, as in [an earlier run](chaos-checker.md). The two `--plain` runs were meant to confirm that, but had no such wait of over 5 s |
| A wait of 26.8 s (81005) | In a pause of 7 s that followed loss and a queue, the sender had 513 KB unacknowledged and its next retry was 8 s away. A seal did not end the wait | It fits one more doubling of TCP's timeout. The sample that would show that is missing |
| Bulk ends with too little on rings (81005, 82002, 83001, 83002) | 22 breaches in all. One end read 268 MB wholly on TCP, on a host with 16 MiB | **Open.** Not traced. With 256 MiB, rings carried 96% of the bulk that was due |

### The tests that changed after a184589

Every change to an existing test or to the first soak was read, up to 9652824. No test file was deleted. These became less strict.

| Test | Change | Finding |
|---|---|---|
| `crash-reported` | An agent's restart, or the partner's migration, counts for only its first 0.2 s | Looser than the promise of 2 s. It excused 18 errors of up to 2.66 s in seed 80002, where a worker took 1.04 s to start, and 16 in seed 83003 |
| `no-needless-reset` | A queue that lets no sign of life through for 0.7 s excuses a reset | Looser, since plain TCP keeps such a connection. No run here used the excuse |
| `rings-used` | The first 5 MiB of an end's bulk are not judged, and a budget counts as spent 3 MiB earlier | Looser. An end with 8 MiB now needs 19% on rings, where it needed half. The earlier checker found up to six more short ends in a run |
| `nothing-leaked` | The Go program makes a call every 15 s | It hides that a process which makes no call keeps a dropped channel mapped |
| `chaos` | By default every other host has 256 MiB, where all had 8 | Fewer hosts spend their budget. In return the test asserts that every kind of fault took effect |
| The `rlimits` fault | The lab raises the limit on address space while it maps its own scratch memory. The room for threads goes by a program's style | Sound. Both were failures of the lab or of the program itself |
| The fleet's referee | A socket is no missed death if no agent remembers its peer. Three more second faults excuse a late error | Looser. Such a socket gets no error at all, and is only counted. [Fleet](../docs/fleet.md) lists each case |
| `Twins.TheFirstReportOfAReboot…` | It looks after 1.4 s, not 1.2 s | It follows from a longer patience in the product |
| `fleet_protocol`, `differential.sequences` | ctest gives them seed 1, where each run had a fresh one | CI no longer explores. `fleet_test` passed with 24 fresh seeds at 627fd07 |
| The share on rings in `raw.c_programs`, and in one test each of `raw.go_programs`, `raw.surroundings` and `programs.bulk` | The links are slowed to 8 or 400 Mbit/s | Looser in time. A connection may now take 2 to 4 s to reach rings. One that never does still fails |
| `endure` in `programs`, and scp's first copies | A measurement that is under its bar after 2 s may go on for 20 s | Looser, since it stops as soon as it passes. Every byte still counts |
| Go's `net` tests | The three with most bytes run 30 more times inside the measurement | Looser. The bar of 90% now says little about the other tests. Their results are still compared |
| `FlowControl.AReaderThatStops…` | The writer may wait 5 s for room, and writes 2.1 MB, not 2.0 | It no longer shows that the room is there at once |
| `FlowControl.ABulkStreamComesBack…` | It gets eight tries before its 10 s begin | Looser in time. Two slower readers were added |
| The random sequences | News may take 10 s, not 2 s | Looser in time. Five sequences that once differed now always run |
| `raw.surroundings` under inherited filters | It sets `NEARWIRE_SECCOMP_TRIAL=yes` | It follows from a new default, under which such a program stays on TCP. New tests cover the default |
| `instructions` | It takes the cheapest of four calls, not the last | A cost that falls on only some calls is hidden. The limits on rings fell by 13 to 32 instructions |
| `bench_scenarios`, `bench_larkspur_migrating`, `demo` | Warm-ups are counted in requests. Two runs are longer, and so are the time limits | The bars are the same, but a slow start no longer fails |
| `Planner.NobodyHasAHome…` | A mesh that fills the machine now keeps its homes | It follows from the new design, which has its own tests |
| `test_a_channel_that_no_socket_used…` | The server is stopped, so it never maps the channel | The assertions are the same, and the case is narrower |
| CPython's `test_makefile_close` | It is left out | It can fail on plain TCP |

These were replaced by tests that are as strict: the signal that cuts `MSG_WAITALL` short, Larkspur's `SIGURG`, the operator's cores, the demo's interrupt,
`Payoff.ABadSpellIsForgotten`, and the second soak's reading of its record. These became stricter: the allowances of scp under migration and of PostgreSQL, the short
connections that may be paired, a constructor's early read, a held socket lock, the simulation's planted bugs, and the first use. Debian's kernel runs two more cases.

Two loosenings were taken back after this reading. `rings-used` had excused a host that granted an eighth of its budget. On the record of seed 80001 that left
0.29 GB of bulk to be judged, where the earlier checker judged 20.9 GB. And `--budget-mib` had come to mean every other host.

## The last soaks of 0.2.0

These were at f4fced7, and had no breach. They had none of the ten faults that 0.3.0 added, from queues to tight limits.

| Seed | Run | CPU idle | Migrations | VM, host crashes | Agent kills | Bytes checked | Crash partners | Worst crash to error |
|---|---|---|---|---|---|---|---|---|
| 64501 | 1,080 s, 16 MiB | 21% | 10,872 | 533, 22 | 108 | 408 GB | 2,870 | 1.77 s |
| 64601 | 1,080 s, 256 MiB | 28% | 10,872 | 536, 22 | 108 | 412 GB | 2,952 | 1.67 s |
| 64701 | 600 s, 10 migrations a minute, beside four busy loops | 8% | 140 | 298, 12 | 60 | 227 GB | 1,569 | 1.94 s |

Rings carried 87% of the bytes between co-resident VMs with 16 MiB, and 95% with 256 MiB. They carried all the bulk that was due on them.

| Seed | Seconds | `--faults`, with `--rest 0.5` | Migrations | Kills in a hand-back | Other kills, reloads, freezes | VM crashes | Bytes checked | On rings |
|---|---|---|---|---|---|---|---|---|
| 64802 | 300 | Neither option | 264 | 15 | 24, 12, 37 | 14 | 17.4 GB | 26% |
| 64801 | 420 | `kill-in-hand-back kill-successor-too` | 480 | 597 | 288, 0, 0 | 0 | 30.1 GB | 29% |
| 64803 | 300 | The same, and `pause crash` | 232 | 73 | 37, 0, 44 | 38 | 10.9 GB | 17% |
| 64702 | 420 | `kill-agent reload kill-successor-too` | 502 | 330 | 669, 301, 0 | 0 | 30.7 GB | 28% |
