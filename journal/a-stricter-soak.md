# A stricter soak

The first soak had gained excuses after failing runs ([the list](checking-0.3.0.md)), and its programs kept clear of two kinds of bug. This entry has what was taken
back, what the soak then found, and what is still loose.

## What changed

| Before | Now |
|---|---|
| Only the time outside second faults was reported | Each wait of over 2 s is listed whole, with the faults that excuse it |
| A worker's restart or a short migration counted for only 0.2 s | Both count in full. The time for which the lab itself puts off `vm arrive` is excused, since no agent knows the VM then |
| A partition or a silent queue excused a reset at any later time | Only until 2 s before both ends last wrote |
| A queue excused a reset after 0.7 s of silence | After 1 s, as a partition does |
| A failed `connect` was ignored unless it was a reset | A program that listens must refuse nobody, and a time-out needs a fault that drops packets |
| Any wait after a peer's end could last 11 s | 5 s, unless a keepalive or a crash's error is awaited |
| Every socket had a keepalive | Half of the programs have none, or all with `--default-sockets 100` |
| No socket changed hands | One program in six forks, lends its sockets to another program and passes them. Its connections are left out of `rings-used` |
| The Go program woke every 15 s, which hid a kept mapping | It does not, and no run left one |

## The runs

Each had 4 hosts of 20 VMs, 4,000 of the shop's connections on each host and the usual rates of faults, on 6 cores of a busy machine with Linux 7.3.
That is at most half of the manual's size. No run had a wrong byte, a false EOF or a leak. None is left out.

| Seed | Commit | Seconds | Differences | Bytes | Breaches |
|---|---|---|---|---|---|
| 90001 | 62c20d6 | 240 | The earlier programs | 52 GB | None |
| 90002 | 62c20d6 | 180 | | 34 GB | None |
| 90003 | 2c9f8d3 | 420 | No keepalives; 40 programs killed a minute | 79 GB | An error after 2.67 s; 13 departures refused |
| 90004 | 24fc5ac | 70 | 60 workers killed a minute | 13 GB | 8 errors after up to 2.25 s |
| 90005 | 24fc5ac | 50 | 40 workers killed a minute | 13 GB | None |
| 90006 | 371daa5 | 420 | No keepalives; 30 workers killed a minute | 66 GB | An error after 2.06 s |
| 90007 | 71a5b7d | 420 | No keepalives | 73 GB | An error after 2.05 s; a wait of 5.5 s |
| 90008 | 8e65380 | 420 | No keepalives | 72 GB | A reset |

| Breach | Cause | Outcome |
|---|---|---|
| Late errors beside a killed worker (90003, 90004) | One restart in five took 0.5 to 0.9 s | [Fixed](bugs/dead_workers_taps_delay_its_successor.md). The excuse for restarts had hidden it |
| Refused departures (90003) | The state file grew while the disk was full | [Fixed](bugs/full_disk_refuses_departure.md) |
| 2.06 s (90006) | The partner migrated twice around a host's verdict | Not traced further. [A like case](bugs/restarts_and_a_move_add_up.md) was fixed afterwards |
| 2.05 s (90007) | The lab announced the partner's arrival 0.64 s late | That time is now excused |
| 5.5 s (90007) | The peer had crashed, and the agent was frozen for 5 s | The new limit of 5 s was wrong there, and such a wait has the earlier 11 s again |
| The reset (90008) | A new query took an unfinished handshake for a lost socket | [Fixed](bugs/query_resets_unfinished_handshake.md) |

Those two corrections of the checker were made after it had failed. A model that had written neither found each a little looser than release 0.3.0's rule,
by 0.2 s and by a missing limit, and both were then brought within it.

All other waits of over 2 s lay in a paused partner, a frozen or cut-off agent, or a queue. The longest was 19 s. With 18 runs of the short soak that the tests use, none broke a rule.

No run stood still as those of 0.3.0 had (N107). [Another entry](stalls-after-a-queue.md) compares BBR with Reno.

## Full-size runs

These had the manual's command, `--default-sockets 100` and BBR. None had a wrong byte, a false EOF, a needless reset or a leak, and none is left out.

| Seed | Commit | Cores | Bytes | Crash partners; waits over 2 s | Breaches |
|---|---|---|---|---|---|
| 92001 | 82ee761 | 8, beside a sanitizer run | 133 GB | 1,446; 100 | 14 errors after up to 4.0 s; 2 of `rings-used` |
| 92002 | 161afff | 10 | 140 GB | 1,308; 89 | None |
| 92003 | 161afff | 10 | 151 GB | 1,372; 34 | 5 errors after 2.9 s; a wait of 5.1 s |
| 92004 | 161afff | 10 | 150 GB | 1,336; 44 | Waits of 5.0 and 5.7 s; 1 of `rings-used` |

| Breach | What the record shows |
|---|---|
| Late errors (92001) | Three were read. Each followed one host's crash, and the partner's agent was cut off and then killed. The new worker took 1.1 s to start. The other eleven were not read |
| Late errors (92003) | One VM died in a migration, and a queue into a third host began 0.2 s later. That fits [an open bug](bugs/third_hosts_queue_delays_death_in_transit.md) |
| The three waits | One end of each was outside Nearwire, so no ring was involved. The sender's kernel held a few kilobytes with none in flight. [That is N107's mark](stalls-after-a-queue.md) |
| `rings-used` | Streams of 4 to 8 MiB, in their first seconds |

### With Reno, on the last code

These ran on 0fde94f with `--congestion reno`, two at a time, on 9 or 10 cores each. None had a wrong byte, a false EOF, a needless reset or a leak, and none is left out.

| Seed | Bytes | Crash partners; waits over 2 s | Breaches |
|---|---|---|---|
| 93001 | 121 GB | 1,650; 197 | 5 errors after up to 5.7 s; 3 waits of up to 9.9 s; 3 migrations with no answer from an agent; 1 of `rings-used` |
| 93002 | 110 GB | 1,565; 193 | 3 errors after up to 3.4 s; 3 waits of up to 7.0 s; 1 of `rings-used` |
| 93003 | 107 GB | 1,730; 195 | 16 errors after up to 2.3 s; 9 waits of up to 10.2 s; 2 of `rings-used` |
| 93004 | 108 GB | 1,759; 150 | 4 errors after up to 2.8 s; a wait of 6.1 s; 4 of `rings-used` |

These are worse than the runs above, and we cannot say how much of that is the code's. Our mistake was to share the machine. A sanitizer run, a simulation and other records ran beside
them, the load was near 200, and the same simulation took four times as long as on a quiet day. They checked a quarter fewer bytes.

| Breach | What the record shows |
|---|---|
| 93001 and 93002 | All six waits and five of the late errors fell in the same 25 s, in two separate labs. So the machine was the likely cause. The waits were of VMs that stood frozen while a new worker took 6 to 9 s to answer |
| The other three errors (93001) | The dead VM's agent was frozen, and they came 2.3 s after it ran again |
| Late errors (93003) | All followed one host's crash. The partners' agent was killed 1.4 s later, just as its verdict was due, and their host lost 11% of its frames |
| Waits (93003) | All were of VMs in migrations to one host, which crashed. The lab took about 10 s to fail them. Why is not traced |
| Late errors (93004) | A VM died in a migration, beside a partition or a killed agent |
| The wait (93004) | It followed a queue and loss, in a migration that took 4.7 s. It is not traced |

No wait had N107's mark of unsent bytes with none in flight, where three runs with BBR had three.

## The loosenings of 0.3.0

| Loosening | Now |
|---|---|
| Slowed links in the tests of the share on rings | Gone. Those transfers are short, so their tests run alone |
| Go's largest tests ran 30 more times | Gone |
| `instructions` took the cheapest of four calls | It takes the second dearest |
| A budget counted as spent 3 MiB early | Gone |
| `rings-used` left out an end's first 5 MiB | Gone from the soak. The strict rule then failed 1 of 47 short runs, since a writer never waits for a pool to grow. The short run's test reports that as an expected failure, and still demands the old bar |
| A program's share could take 20 s | With 2 s, Redis failed in the first run of the whole suite, at 90% for 97%. A miss at 2 s is now an expected failure, and the bar must still be met by 20 s |
| The sequences ran a fixed seed | Gone, after 336,000 fresh ones showed no difference |

## Still loose

- The tests' run gives every other host an ample budget.
- A queue excuses a late error for as long as it lasts, and not only for its depth.
- An EOF from a program that was killed on unread bytes is accepted. The record cannot tell whether those bytes had reached it.
- The fleet's tests run a fixed seed in CI, since [fresh schedules still fail now and then](lookalikes.md).

## The emulated kernel locked up

One run of a script that starts podman on Debian's kernel ended in a soft lockup of that kernel, inside podman, which is not under Nearwire. The kernel
patches its own code as namespaces and cgroups come and go, which has crashed it before when QEMU runs cores side by side. That is the likely cause, and is not proved.
Those scripts now emulate their two cores in one thread. Their workloads and limits are the same.
