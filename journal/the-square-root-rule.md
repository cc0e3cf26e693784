# The square-root rule for placement

**The rule below is built, and is not in the product,** which has [a later one](one-rule-for-placement.md). It gains about as much as the planner that it would replace, with 9 constants for 36. Its tail is shorter in one of five cases and longer in three.
[one-rule.patch](alternatives/placement/one-rule.patch) applies to 616cd5f0. It has the planner, its tests, the manual's text, the probe `wake.c` and the script `trial.py` behind the figures.
[The switches](alternatives/placement/one-rule-switches.patch) for the other designs apply to 9a166c0e.

A figure is the gain in requests per CPU-second over TCP's, and then p99 over TCP's. Each path had a fresh lab and a cold start, on 8 cores of a KVM guest with AMD EPYC cores.

## The problem

The planner has 36 constants, and exceptions for crowds, threaded processes, meshes, small hosts and bytes on TCP. Go gets no home at all, and several workloads have a longer tail than on TCP.

## The roofline

Eight threads passed a token round by eventfds and epoll. These are five runs on a busy machine, so the first row is probably too high for a quiet one.

| A hop | CPU time | Duration |
|---|---|---|
| To an idle core | 35 to 38 µs | 69 to 82 µs |
| On one core, under `SCHED_BATCH` | 4.0 to 5.1 µs | 4.0 to 5.5 µs |

So a home saves a turn about 30 µs at most. Touching 32 KiB in each turn changed neither row. By calculation, work with turns of T at home can gain 1 + 30 µs / T from placement.
That is 2.2 for Larkspur's 25 µs, 1.3 for 100 µs, and under 1.07 beyond 440 µs.

## The rule

**A home has cores for the work that comes in any 440 µs: its mean and two standard deviations.** For processes of loads L whose turns last T, that is ΣL + 2√(ΣLT / 440 µs).
The constant was calculated to give about the old planner's sizes, and was not tuned.

- Each process takes the first core that has room by the rule. So short and long turns sort themselves, and the hearth has no size to choose.
- Where cores are too few, the longest turns share one home, which the same rule sizes. That replaces the crowd.
- A host that would be full without homes is spread over every core.
- No core gets over three fifths of a load above 0.3 cores. That was added after one home had twice TCP's p99 at 10%.

The planner keeps no state, and has about 200 lines for 330. `NEARWIRE_HOMES=0` refuses a home. `NEARWIRE_HOMES=tight` doubles the 440 µs, and gives a Go program a home.

## Against the present planner

These are three rounds of 1.5 to 3 s on a quiet machine, with two benchmarks side by side and at most 0.01 cores stolen.

| Work | The present planner | Homes | The rule | Homes |
|---|---|---|---|---|
| Larkspur at 10% | 1.51, 1.45, 1.68; 1.20, 1.12, 1.08 | 3 | 1.54, 1.39, 1.97; **1.96, 1.84, 1.37** | 2 |
| At 40% | 2.79, 2.49, 2.36; 1.43, 1.61, 2.22 | 2 | 2.33, 2.51, 2.55; 1.06, 1.22, 1.41 | 2 or 3 |
| At peak | 8.11, 6.92, 7.18; 0.20, 0.16, 0.18 | 7 | 7.13, 7.61, 7.61; 0.13, 0.13, 0.21 | 8 |
| 110 VMs at 40% | 1.88, 2.34, 2.22; 0.77, 0.73, 0.57 | 3 or 4, shared | 2.09, 2.76, 2.58; **1.83, 2.10, 1.32** | 2 or 3 |
| JVMs at 40% | 1.62, 1.50, 1.50; 0.74, 0.85, 0.88 | 7 | 1.66, 1.43, 1.32; **0.98, 1.03, 1.12** | 5 to 7 |
| Go at 40%, with no homes for Go | 1.22, 1.42, 1.18; 0.61, 0.36, 0.66 | | 1.26, 1.28, 1.25; 0.49, 0.47, 0.60 | |
| Go at 40%, with `tight` | | | 2.00, 2.03, 1.87; 1.01, 0.70, 1.08 | 5 |

**Neither planner meets Larkspur's goals from a cold start,** which are 2.8; 0.9 at 40% and 2.0; 1.0 at 10%. The rule was not timed on 32 cores or beside a busy neighbour, and on 4 only among the disturbed rounds below.

## Go's fan-outs

With homes by default, [the fan-out probe](alternatives/fan-out/fan.go) took these times in µs, as median and p99, in runs of 2 s.

| The handler | TCP | No home | A home |
|---|---|---|---|
| Always 2.7 ms, in eight parts | 855; 1,724 | 1,120; 2,356 | 954; 1,411 |
| The same at one request in 40, twice | 835; 1,189 and 867; 1,141 | 1,166; 1,873 and 1,169; 2,788 | **2,612; 2,830 and 2,632; 3,102** |
| A spin for another goroutine, at one in 40 | 322; 613 | 519; 825 | 544; **11,117** |

A process that always fans out has long turns, so the rule gives it no home. **A rare fan-out hides in the mean,** and runs on one core. So the patch keeps Go's homes behind the setting.
A cure would be for the loader to leave the home when Go's monitor finds a turn silent. That was not built.

## The other designs

These ran in two rounds with four benchmarks side by side, and **up to 2.9 of each 8 cores were stolen.** Their tails say next to nothing, so only gains are given.

| Design | Larkspur at 40% | Go at 40%, with homes |
|---|---|---|
| No homes | 1.67, 1.41 | 1.36, 1.17 |
| The rule | 1.87, 1.43 | 1.97, 1.62 |
| One shared home for all, of the rule's size | 1.81, 1.78 | 1.35, 1.53 |
| Single cores only, and no home for the rest | | 1.25, 1.18 |
| A single core for everybody, whatever the rule says | | 1.71, 1.46 |

In the same rounds the rule gained 1.07 and 0.96 on the dense host, against the present planner's 0.97 and 0.90. For the stock shop, with homes for Go, it was 1.06 and 1.10 against 1.15 and 0.99.
For two migrating hosts of 4 cores it was 1.25 and 1.41 against 1.06 and 1.50.

## Wrong guesses

- **That a host is full when its load and its saved wake-ups exceed its cores by a tenth.** Stolen time lowers the measured load, and the peak then gained 2.8 to 4.1 against 3.8 to 7.7. Comparing with the cores that homes may use, with hysteresis, mended that.
- **That single cores would serve 110 VMs if they were roomy enough.** They gain 11 to 18% over a shared home, and more than double its p99. The old exception for crowds is real, and the mean turn does not show it.
- **That two cores are enough at 10%.** The third shortened p99 in all three rounds, at no clear cost.

## What to try next

Both of Larkspur's losses look like bursts: a request's calls come together, where the rule takes turns to be independent. The variance should be measured and not derived from the mean turn.
Guests already know how long each turn's bytes have waited, but feedback from waits must not mistake stolen time for queueing. The setting for Go would work with the present planner too, and has not been timed with it.
