# Claims, desks and the new placement against 0.5.0

## The question

[Claims](birth.md), [desks](desks.md) and [one rule for placement](one-rule-for-placement.md) were each timed in single rounds, mostly on a busy machine. We wanted to know what they gain together.

## Method

Release 0.5.0 (940fafa2) and 02bc90aa ran in turn, three times each, on 8 cores of an otherwise idle 32-core guest with AMD EPYC. At most 0.01 cores were stolen.
Each run starts cold, has a fresh seed, and measures TCP beside the build. The socket map ran beside 02bc90aa, whose benchmark program served both:

    nearwire bench load --load 40 --rounds 1 --paths tcp,sockmap --variant this=BUILD
    nearwire bench dense --load 40 --tcp-peak 6500 --seconds 6 --rounds 1 --paths tcp,sockmap --variant this=BUILD
    nearwire bench stock --only whole --seconds 6 --warmup 8 --rounds 1 --paths tcp,sockmap --variant this=BUILD

## Figures

Every run is shown, in order. The dense host's peak on TCP was given, and not measured.

| Work at 40% of TCP's peak | Path | Gain | p99 over TCP's | Bytes on rings |
|---|---|---|---|---|
| Larkspur | 0.5.0 | 2.90, 2.76, 3.03 | 1.25, 1.35, 1.19 | 99% |
| | 02bc90aa | 2.75, 2.79, 2.80 | 1.19, 1.03, 1.15 | 100% |
| | A socket map | 1.55, 1.67, 1.58 | 0.46, 0.42, 0.44 | |
| The dense host | 0.5.0 | 1.24, 1.28, 1.14 | 1.36, 1.27, 1.77 | 77 to 80% |
| | 02bc90aa | 1.66, 1.46, 1.38 | **3.09, 6.97, 10.55** | 99 to 100% |
| | A socket map | 1.40, 1.40, 1.19 | 0.54, 0.64, 0.96 | |
| The stock shop | 0.5.0 | 1.03, 1.02, 1.05 | 0.90, 1.35, 1.49 | 84% |
| | 02bc90aa | 1.14, 1.06, 1.14 | 1.39, 2.09, 1.20 | 87 to 92% |
| | A socket map | 1.11, 1.08, 1.12 | 0.67, 0.85, 0.57 | |

The dense host now gains more than a socket map in each run, **but its tail is two to six times that of 0.5.0.** The gain is meant to be guarded by p99, so this is not yet a win.
We [traced the tail later](the-dense-tail.md). In [the grid](one-rule-for-placement.md#a-grid-before-a-rule) tighter homes gave just this trade, so the size of the shared home is the first suspect, and the pace of desks after each deploy the second.
The stock shop has drawn level with a socket map. Larkspur's ranges overlap.
