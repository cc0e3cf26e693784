# What the recall costs in speed

## The question

[The recall](recall.md) adds two system calls to each run on a ring, and has the agent send a still ring's bytes again. It was built for safety, so we wanted to know that the main job had not paid for it.

## Method

Release 0.5.0 (940fafa2) and 8fda789c ran in turn, three times each, on 8 cores of an otherwise idle 32-core guest with AMD EPYC. Each run starts cold, has a fresh seed, and measures TCP and a socket map beside the build.
The benchmark program was 8fda789c's for both:

    nearwire bench load --load 40 --rounds 1 --paths tcp,sockmap --variant this=BUILD
    nearwire bench stock --only whole --seconds 8 --warmup 8 --rounds 1 --paths tcp,sockmap --variant this=BUILD

## Figures

Every run is shown, in order. The first run of 0.5.0 with Larkspur had 1.3 cores stolen, and the others had 0.2 or fewer.

| Work at 40% of TCP's peak | Path | Gain | p99 over TCP's | Bytes on rings |
|---|---|---|---|---|
| Larkspur | 0.5.0 | 1.66, 2.64, 2.69 | 1.05, 1.35, 2.06 | 98 to 99% |
| | The recall | 2.65, 2.87, 2.90 | 1.05, 1.59, 1.19 | 98 to 99% |
| | A socket map, beside the recall | 1.65, 1.63, 1.50 | 0.51, 0.44, 0.47 | |
| The stock shop | 0.5.0 | 1.06, 1.05, 1.02 | 1.41, 0.93, 1.33 | 85 to 88% |
| | The recall | 1.02, 1.02, 1.08 | 1.97, 1.00, 1.45 | 85 to 86% |
| | A socket map, beside the recall | 1.08, 1.14, 1.14 | 0.86, 0.64, 0.67 | |

The ranges of the two builds overlap, so these runs show neither a cost nor a gain. **On the stock shop a socket map is ahead of both, and it has the shorter tail on both workloads.**
Large files did pay, and [have their own entry](large-files.md).

## A dense host

`bench dense --load 40` ran in the same way, with ab3088d6 in place of 8fda789c. It has 110 VMs of 4 workers, 50,000 expiring connections and a deploy. No time was stolen.

| Path | Gain | p99 over TCP's | Bytes on rings | Failed requests |
|---|---|---|---|---|
| 0.5.0 | 1.22, 1.08, 1.01 | 0.97, 2.45, 2.67 | 78 to 81% | 4, 2, 0, against TCP's 1, 0, 0 |
| The recall | 1.12, 1.06, 1.11 | 1.23, 1.47, 1.23 | 80 to 83% | None |
| A socket map, beside the recall | 1.37, 1.33, 1.39 | 0.43, 0.54, 0.52 | | None |
