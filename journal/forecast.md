# Forecasting the saving

**This design has been replaced** by [a measured trial](trial.md).

**The forecast is deleted.** The next two sections say why, and the rest describes it as it was in release 0.5.0.

## Why it went

A model, in the part of an operator, tried it on ten chains of stock software. Eight saved less than its lowest figure. The whole shop saved 2% where `assess` had promised 10 to 39%, and `status` claimed up to 101 cores for two programs on two.
The constants had been fitted to programs that do little but send messages. Local TCP was 11% of that shop's CPU time.

| In its place | Verdict |
|---|---|
| New constants, fitted to stock software | They would be as wrong for the next kind of program |
| The VMs' time in the kernel, as an upper bound | It is none. The tables below have savings of 1.28 times that, since homes save time outside the kernel. For that shop it is 38%, which misleads as much as the forecast did |
| A profile of the kernel's TCP functions | It measures TCP's share, but not the wake-ups that rings save or what the library costs. It needs perf events and the kernel's symbols. We did not build it |
| **Only what is measured** | Chosen. The commands show shares of messages and bytes, and the cores in use. A saving takes a comparison of the two paths |

`advise` now weighs a pair by its messages, which is also what it reports.
SHARE in `status` was of all the bytes ever counted, and read 99.8% with nothing on rings. A fading mean would keep its last ratio while nothing is sent, so it is now the difference of two readings.

## Which connections get rings

Three Python threads each opened a connection to a fresh Redis, made some requests 1.5 ms apart, and closed it. Each row is one run of 12 s on a busy machine.

| Requests on a connection | 25 | 40 | 60 | 100 | 150 | 200 |
|---|---|---|---|---|---|---|
| Messages on rings | 0% | 91% | 95% | 97% | 98% | 98% |

So `assess` asks for 60 messages, which is 30 requests, of a connection that does not last.

Our first runs gave under 1% at every length up to 400 requests. There the same Redis had first served 8 s of clients that were not under Nearwire. That probably raises its threshold to the top, from which it sinks only to the first level
whose offers come too late to pay, and rises again. We have not confirmed that cause.

## The problem

`assess` and `advise` say how many cores rings would save, and `status` and `traffic` how many they save now. The constants in src/traffic/forecast.cpp began as guesses.

## The model

A message has a usual cost in the kernel at each end, and so has a byte. Where a VM has traffic on TCP, its measured time in the kernel scales those costs, up to four times. Rings save a part of the result.
Traffic that is already on rings has no such measurement, so the range of `status` is much wider.

## Method

    sudo tools/bench/check_forecast.py build/bin/nearwire go-mesh --load 40 --quota 0 --cpus 0-7
    sudo PYTHONPATH=tests/support taskset -c 0-7 python3 tests/traffic/cells.py 8 16 RATE SEED

The first asks `assess` on TCP and `status` on rings, under the same load. The second scatters 8 cells of 16 VMs over 8 hosts, and carries out `advise` under load.
Each run had 8 cores of a KVM guest with 32 AMD EPYC cores and Linux 6.18, and four ran side by side. Loads are 40% of TCP's peak unless a row says otherwise.

## The runs that were fitted

The first set had the guessed constants. The second had 10 µs a message and 0.2 ns a byte. The cores waited 222 s for their host during the first set's 109 s, and 158 s during the second's 259 s, so we fitted the second.

| Set | Work | TCP's cores | Of the VMs, in the kernel | Thousands of messages a second | Cores saved | `assess` or `advise`: likely | `status` or `traffic`: likely |
|---|---|---|---|---|---|---|---|
| 1 | Larkspur | 2.85, 2.89 | 3.07, 2.49 | 79, 81 | 1.16, 1.43 | 2.00, 1.78 | 0.72, 0.66 |
| 1 | Larkspur at 10% | 0.88 | 0.81 | 22 | 0.44 | 0.52 | 1.25 |
| 1 | `node-mesh` | 3.49 | 1.00 | 27 | -0.19 | 0.67 | 0.22 |
| 1 | `thread-mesh` | 4.07, 2.56 | 3.18, 2.11 | 48, 37 | 0.71, 0.92 | 0.96, 0.74 | 0.27, 0.24 |
| 2 | Larkspur | 3.01, 2.95 | 2.64, 2.55 | 89, 90 | 1.53, 1.87 | 1.98, 1.91 | 1.41, 1.45 |
| 2 | Larkspur at 10% | 1.12 | 0.82 | 23 | 0.69 | 0.60 | 0.46 |
| 2 | `go-mesh` | 4.86, 5.78 | 2.62, 2.85 | 24, 31 | 2.95, 3.65 | 1.55, 1.98 | 0.42, 0.55 |
| 2 | `node-mesh` | 3.45, 3.22 | 0.95, 0.97 | 25, 28 | 1.20, 0.89 | 0.74, 0.76 | 0.37, 0.41 |
| 2 | `thread-mesh` | 3.42, 3.45 | 2.84, 2.78 | 53, 59 | 1.29, 1.02 | 1.69, 1.81 | 0.74, 0.85 |
| 2 | Cells at 2,000 and 1,200 requests a second, seeds 1 and 2 | 3.88, 1.76 | | 57, 34 | 2.67, 1.04 | 1.80, 1.02 | 0.99, 0.53 |

The kernel's time was sampled just after TCP's cores, so it can be the larger.

| Constant | Guess | Fitted | Why |
|---|---|---|---|
| A message, at one end | 4 µs | 16 µs | The kernel took 14 to 55 µs. With the guess, the limit of four times cut off every mesh's measurement |
| A byte, at one end | 0.1 ns | 0.2 ns | iperf3 moves about 2.6 GB per CPU-second on TCP |
| The part of measured time | 0.35, 0.8, 1.1 | 0.4, 0.9, 1.4 | 0.58 to 1.28 without polling threads. It passes 1, probably because homes and solos also save time outside the kernel |
| The part of usual time | 0.1, 0.8, 2.5 | 0.1, 0.9, 4 | 0.5 to 3.9. The low end is left for machines that wake a core faster, which we did not measure |
| The part with many threads | -0.1, 0.25, 0.7 | The same | 0.37 and 0.45 here, and [nothing in socialNetwork](cost-of-a-blocking-thread.md) |
| A short connection's cost, at one end | 0, 2, 5 µs | 0, 5, 12 µs | `connect` gains 0.88 to 0.97, at about 150 µs a connection |

- **Wrong guess: `status` can be read straight after the measurement.** Its rates remember about 5 s, and so included the warm-up at peak. That explains the first set's 1.25. The script now waits 20 s.
- **We left the model alone.** Go saves twice Larkspur's part of its kernel time, but a constant for each runtime would be fitted to one benchmark each.

## Loads that were not fitted

These ran with the fitted constants, which we then left alone. The cores hardly waited for their host. `connect` is no fair test, since its earlier rounds gave one constant.

| Work | TCP's cores | In the kernel | Cores saved | `assess` or `advise`: low, likely, high | Saved over likely | `status` or `traffic`: low, likely, high |
|---|---|---|---|---|---|---|
| `work` | 3.99 | 2.03 | 1.55 | 0.73, 1.72, 2.69 | 0.90 | 0.19, 2.00, 8.80 |
| `grpc-mesh` | 6.86 | 3.03 | 4.01 | 1.19, 2.70, 4.21 | 1.49 | 0.14, 1.31, 5.80 |
| `jvm-mesh` | 4.32 | 1.94 | 1.51 | -0.13, 0.57, 1.45 | 2.65 | 0.10, 0.99, 4.39 |
| `jvm-mesh` again | 4.13 | 1.85 | 1.50 | -0.13, 0.54, 1.37 | 2.78 | 0.11, 1.03, 4.55 |
| `connect --only nginx`, at peak | 6.75 | 5.60 | -1.12 | -1.21, -0.50, 0 | 2.24 | 0, 0, 0 |
| Cells at 800, seed 32 | 1.24 | | 0.71 | 0.22, 0.53, 0.89 | 1.34 | 0.06, 0.62, 2.75 |
| Cells at 1,600, seed 31 | 2.09 | | 1.17 | 0.56, 1.31, 2.06 | 0.89 | 0.24, 1.46, 5.52 |
| Cells at 2,400, seed 33 | 3.06 | | 1.72 | 0.81, 1.89, 2.96 | 0.91 | 0.68, 2.74, 8.47 |

Every shop of cells went from 7 to 12% local to 94%, where the goal was 80%. The saving was to be within a quarter of the likely one, and **was so in two runs of three.**

**Java is outside its range in both runs.** Its pools count as many threads, but it saves 0.8 of its kernel time, as an event loop does. A count of threads does not tell a pool from Thrift's pollers.
Raising the top of `kWithManyThreads` to 0.9 would cover it, but would not mend the likely figure.

**`chain` fell below its range in its one run,** during which the cores waited a quarter of their time for their host. It saved 0.19 of 1.99 cores, against 0.52, 1.17, 1.83 from `assess` and 0.04, 0.38, 1.69 from `status`.
On a quiet machine it gained 1.79, which would be about 0.9 of those cores. `--only` cannot part its two cases, so that run used a copy of the script that takes the first.
