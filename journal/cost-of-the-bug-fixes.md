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
for each use of a ring without the backstop is not in these figures. The next section has it.
On our own overloaded machine, Larkspur had 98.3 to 98.4% on rings in three runs after [the proof that TCP is empty](bugs/rewriters_bytes_are_overtaken.md), and 92.4% in a fourth. That one was not traced.

## The JVM and Node

The command was `nearwire bench jvm-mesh --quick --quota 0 --warmup 6 --seconds 3 --turns 4 --paths tcp,nearwire`, and the same for `node-mesh`, in turns on an idle machine with no backstop.

| | 6bafc8f1 | b0b93e15 |
|---|---|---|
| The JVM's gain at peak | 1.56, 1.59, 1.50 | 1.53, 1.50, 1.45 |
| Node's gain at peak | 1.49, 1.46, 1.46 | 1.38, 1.31, 1.42 |
| The JVM's p99 over TCP's at 40% | 0.80, 0.99, 0.79 | 0.82, 0.85, 1.07 |
| Node's p99 over TCP's at 40% | 15.2, 2.74, 6.56 | 11.0, 12.5, 2.55 |

The median gains fell by 4% and 5%, and rings carried 99.9% or more. Node's tail is long on both commits. We did not trace it.
The warm-up was 6 s in place of the usual 15, so its compiler may still have been at work on the homes.

## The third group of fixes

The commands were `nearwire bench load` and `large`, with `--quick --paths tcp,nearwire`, in turns. In the first series the machine's cores waited 20 to 139 s in all for their host during each run of 35 s.
So we ran a second, in which they waited 2 to 31 s, and longer under the earlier commit.

| | b0b93e15, first | 1e9fc9a4, first | b0b93e15, second | 1e9fc9a4, second |
|---|---|---|---|---|
| Larkspur, gain | 2.66, 3.16, 3.05 | 2.63, 2.66, 3.30 | 3.02, 3.23, 3.22 | 3.16, 3.04, 2.88 |
| Its p99 over TCP's | 0.94, 0.42, 0.93 | 1.04, 1.20, 0.39 | 1.05, 0.62, 0.81 | 0.78, 0.91, 0.94 |
| `large`, gain | 2.24, 2.40, 1.21 | 1.45, 1.73, 2.65 | 2.33, 2.33, 2.47 | 2.76, 3.32, 2.78 |
| Its p99 over TCP's | 0.20, 0.09, 0.99 | 0.69, 0.29, 0.70 | 0.67, 0.58, 0.41 | 0.58, 0.63, 0.58 |
| Its percentage on rings | 97.4, 99.0, 97.2 | 96.7, 96.8, 99.2 | 98.7, 99.0, 99.3 | 99.2, 99.5, 99.4 |

Larkspur had 99.7% or more on rings. Its median gain fell by 13% in the first series and 6% in the second. The gain of `large` follows the host's waits, so we draw nothing from it.

## The last group of fixes, and the whole round

The commands were the same, in two series of turns. Four small mends of failed hand-backs, restored sockets and tenants came after 76cf0ba6.

| | 88c8ccee | 76cf0ba6, first series | 1e9fc9a4 | 76cf0ba6, second series |
|---|---|---|---|---|
| Larkspur, gain | 3.18, 2.62, 2.75 | 2.61, 3.01, 2.80 | 3.52, 2.72, 3.08 | 2.63, 2.75, 3.25 |
| Its p99 over TCP's | 1.06, 1.13, 1.01 | 0.88, 0.99, 1.02 | 0.65, 1.01, 0.76 | **2.26, 1.85,** 0.93 |
| Its percentage on rings | 98.2 to 98.4 | 99.9 to 100 | 99.9 to 100 | 99.9 to 100 |
| `large`, gain | 1.24, 1.25, 1.28 | 2.29, 2.47, 2.45 | 2.26, 2.54, 2.76 | 2.45, 2.65, 2.96 |
| Its p99 over TCP's | 1.04, 2.36, 1.16 | 0.67, 0.81, 0.59 | 1.60, 0.42, 0.62 | 0.63, 0.50, 0.59 |
| Its percentage on rings | 65 to 73 | 98.7 to 99.1 | 99.3 | 99.1 to 99.3 |

Larkspur's median gain is level with 0.4.0's, and 11% below that of 1e9fc9a4, within that commit's range. Two of its six runs had twice TCP's p99, which we did not trace.
The gain of `large` over 0.4.0 comes from this release's earlier work on speed, and not from the fixes.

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
