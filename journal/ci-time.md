# CI's time

## The problem

CI took 45 minutes on 32 cores, and kept no record of where they went. So we ran each test in a cgroup of its own, for its CPU time, on six cores that other work shared.

| Work | Core-minutes | Remark |
|---|---|---|
| clang-tidy | 116 | The analyzer is half to nineteen twentieths of a file's time |
| The build | 35 | |
| The sanitizers' builds | 40 | |
| An earlier release's build | 12 to 18 | There were two. One is left |
| 706 bug scripts and controls | 33 | They took 115 minutes of waiting, and each had claimed three cores |
| The other tests | About 90 | `kernel.debian` is 11 or more |

That is about 11 minutes of 32 cores. The rest was idleness: parts that ran in turn, cores that were claimed and slept on, and fifteen tests that each had the machine alone.

## The design

`tests/suite/run.py` at first called ctest twice. [The last section](#the-linters-get-a-phase-of-their-own) adds a third phase.

1. **Each job has cores to itself,** by ctest's `PROCESSOR_AFFINITY`. These are the tests that ran alone, beside work that makes no network links: builds, downloads and emulators.
   The tests that wait for the kernel's lock on links, or hold it for long, also take turns.
2. **The other tests share all the cores,** and most claim one. The linters run beside them in the idle scheduling class.

ctest starts the costliest test that fits, so a test that needs four cores starves once tests of one core have the machine. The order is therefore: tests that take turns, then by cores, then by recorded time.
The quiet tests all claim four, so that each fits the place of the last.

## The result

A fresh clone took 23.5 minutes on 26 cores that other work kept at a load average of 75 to 170. That was 2 minutes to build, 7 for the first phase and 9.7 for the second phase's tests.
The linters, which that other work starved, needed 4.7 more. The packages were already installed.

## What we tried or weighed

| Option | Numbers | Verdict |
|---|---|---|
| clang-tidy 22, which skips system headers | On four files: 4, 13, 59 and 89 s, against 14's 4, 15, 69 and 76 s. Without the analyzer it takes half as long | No gain, since the analyzer is the cost |
| A smaller budget for the analyzer | | Not tried: it would check less |
| The linters as 97 jobs in the first phase | They would add 116 core-minutes to a phase that is full, while the second leaves over half of its cores idle | Built, and replaced |
| One boot of the emulator for each set of options | A boot costs 12 s of one core, and there are about 35: 13 s of the whole machine. Sharing would queue over 20 minutes of emulation behind a few boots, and let one script's AppArmor profiles or BPF programs meet the next | Not built |
| Booting the uncompressed kernel | 7 s in place of 12 | Not kept: it gains 5 s in all, and changes how the kernel boots |
| One pinned core for each script | | Not built: a race between two ends needs two cores |
| More tests at once than cores | | Not built: 32 labs at once are already three times as many as before, and they share the kernel's lock on links |

## What the first runs showed

| Test | Cause | Change |
|---|---|---|
| `raw.unharmed` took 562 s on shared cores | Its threads spin for each other | It has cores of its own, and took 131 s |
| `agent_networks` under ASan saw 50 offers, for a bar of 49 | All 50 connections reach the threshold in one round of about 3 ms, before a slow agent has refused the first | One connection goes first. The bar is the same |
| `placement.homes` failed in both whole runs | Other work was on its four cores. It passed on four that were mostly idle | None. It needs idle cores, as it always did |
| `raw.go_library` had 40% on rings, for a bar of 50% | Two of `net/http`'s tests write without end for a fixed time, and spill when their readers wait for a core. The newest Go had 43% to 53% on four shared cores. On six, in four alternating runs, it had 51% to 71%, and 57% to 70% under 0.4.0 | It has the machine alone again, which costs a minute. It is the only such test |
| The linter failed on an untouched file | An unbuilt C file borrows a neighbour's options, and the neighbour had become a BPF program | The journal's C has plain options |
| `fleet_crashes` reset a healthy connection once, beside other labs | Not traced, and 48 further runs of that case passed. Its cut lasts 0.5 s plus three commands of the lab, and one of 1.4 s rightly resets | None |
| `kernel.debian` failed two cases at once, each after 12 s | Not traced. Its four emulated cores had 0.6 of a real one | It has cores of its own |

## The linters get a phase of their own

Whole runs kept failing, each in one or two different tests. We had believed that linters in the idle class take only what the tests leave. A probe showed otherwise.
It slept 20 ms, worked 2 ms and noted how late it was, for three minutes of the shared phase. Two copies ran in ctest's session, as the tests did, and two in sessions of their own, as the labs' programs do.

| The probe's session | Late at p99 | At worst |
|---|---|---|
| ctest's | 46 to 121 ms | 327 ms |
| Its own | 6 to 8 ms | 36 ms |

Linux shares each core among sessions first. So all the tests had one share between them, which they split with 32 linters, and each program that a test started had a whole one.
The linters were getting about 45% of a core each, and no core was ever idle, so the cheap tests at the end met the same load as the heavy ones.

Now the linters run first and alone, and each pytest, bug script and test of the agent has a session of its own. The tests also get a tmpfs on `/run/nearwire`: the agent requires
memory there, and a machine without systemd has `/run` on its disk. A stall of that disk is the suspected, unproven cause of one worker's standstill of 1 s.

This changes no test's limits, but it does make races rarer in CI, which could hide faults. So the tests were also looped under more load than before, and what failed there was traced:
[the guest's](late-pairing-in-tests.md), [the agent's](agent-tests-that-failed-by-chance.md), [the emulated](emulated-tests-that-failed-by-chance.md), [the heavy](heavy-tests-margins.md) and [chaos](chance-in-the-short-chaos-run.md).

The first whole run after these changes passed all 926 tests, in 22.5 minutes: 103 s to build, 369 to lint on 24 cores, 331 on own cores and 541 on shared ones.
`splice_and_new_holder_resets` ended that last phase nearly alone. The rig's new wait for rings had taken it from 14 s to 191, since most of its connections never get them. It has its own warm-up again.

## Caches, and the tests first

A whole run had grown to 40 minutes, of which about 15 went on files that had not changed.

- All three builds and those of earlier releases go through ccache, with paths relative to the checkout, so a fresh clone finds them.
- `.ci/tidy.py` remembers each pass of clang-tidy by a hash of the file with its headers written in, its options and its settings. A failure is never remembered.
- The shared phase comes before the quiet one and the linters, since it has most of the tests and so most of the failures.

A machine with no cache does the same work as before.

With warm caches, a fresh clone of 4406c496 took 32 minutes: 45 s to build, 83 for the fixtures, 913 on shared cores, 786 on own cores and 83 to lint. A failing test that waited for 390 s lengthened the third phase, which had taken 663 s before. So the aim of 27 is missed. The tests themselves are now all but four minutes of it.
