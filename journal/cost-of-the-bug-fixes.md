# What the bug fixes of 0.5.0 cost

Each comparison built two commits on a quiet 32-core AMD EPYC guest, and ran them in turn, three times each. A gain is requests per CPU-second over
plain TCP's in the same run. Nothing was tuned.

## From 0.4.0 (88c8ccee) to the first fixes (6bafc8f1)

The commands were `nearwire bench load --quick --paths tcp,nearwire`, and the same with `large`. The difference includes this release's earlier work on
speed, so it does not isolate the fixes. A first series lost its gains to our output filter, so the p99 has six runs.

| | 88c8ccee | 6bafc8f1 |
|---|---|---|
| Larkspur at 40%, gain | 2.97, 2.84, 2.66 | 3.58, 2.96, 2.76 |
| Its p99 over TCP's | 1.68, 0.94, 1.18, 1.01, 1.08, 1.14 | 0.81, 1.15, 0.82, 0.54, 0.95, 1.09 |
| Its share on rings, and shared MiB | 98.3 to 99.3%, 70 to 81 | 99.9 to 100%, 113 to 128 |
| `large`, gain | 1.51, 1.49, 1.34 | 2.66, 2.81, 2.91 |
| Its p99 over TCP's | 0.92, 0.81, 0.83, 0.85, 0.76, 0.84 | 0.61, 0.67, 0.60, 0.69, 0.60, 0.66 |
| Its share on rings, and shared MiB | 72 to 82%, 139 to 148 | 99.2 to 99.6%, 411 to 436 |

## From the first fixes (6bafc8f1) to the second (91d5613c)

The commands were the same.

| | 6bafc8f1 | 91d5613c |
|---|---|---|
| Larkspur at 40%, gain | 3.21, 3.37, 2.91 | 2.94, 3.14, 3.27 |
| Its p99 over TCP's | 0.74, 0.75, 0.92 | 1.02, 0.86, 0.70 |
| Its share on rings, and shared MiB | 100%, 119 to 122 | 99.9 to 100%, 121 to 128 |
| `large`, gain | 2.86, 2.54, 2.90 | 2.57, 2.74, 2.67 |
| Its p99 over TCP's | 0.64, 0.70, 0.61 | 0.87, 0.70, 0.63 |
| Its share on rings, and shared MiB | 99.3 to 99.5%, 410 to 423 | 99.3 to 99.7%, 426 to 440 |

The median gains fell by 2% and 7%, within the earlier commit's own ranges. Neither work has generated code, so the system call that the JVM and Node now make
for each use of a ring without the backstop is not in these figures, and has not been measured.
On our own overloaded machine, Larkspur had 98.3 to 98.4% on rings in three runs after [the proof that TCP is empty](bugs/rewriters_bytes_are_overtaken.md), and 92.4% in a fourth. That one was not traced.

## The tail under migration

[Earlier rounds](figures-of-0.5.0.md) gave the migrating shop a p99 of up to 17 times TCP's, beside other labs. We asked whether that is a lost wake-up or a stall.
The command was `nearwire bench locality --local-share 0.85 --only migration, --rounds 2 --paths tcp,nearwire`, so each range is of six rounds, with eight migrations each.

| | 88c8ccee | 6bafc8f1 |
|---|---|---|
| Gain | 2.16 to 2.53 | 2.25 to 2.45 |
| p50 over TCP's | 0.97 to 1.34 | 1.11 to 1.26 |
| p99 over TCP's | 1.86 to 2.82 | 2.30 to 2.67 |
| p99.9, where TCP's is 2.3 to 5.5 ms | 6.7 to 12.0 ms | 7.6 to 15.5 ms |
| The longest pause of a migrating VM, where TCP's is 6.7 to 9.7 ms | 13.0 to 24.0 ms | 11.2 to 21.0 ms |

The tenfold tail did not show, and the two releases cannot be told apart. The p99.9 is about as long as a migration's pause, so we see no sign of a stall.
Six rounds of 6 s cannot rule out a rare one. The tail is still 2.5 times TCP's, which is worse than the 0.8 to 2.0 of the last such series.
Our guess, untested, is queueing on the two homes, which do the work that TCP spreads over 16 cores.
