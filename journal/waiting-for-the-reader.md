# A short wait for the reader, and roomier pools

This follows [a full ring always spills](no-hold.md) and [how large pools should be](pool-and-ring-sizes.md).

## The problem

One spill shuts a ring until the reader has caught up on TCP. So with the hold gone, a flat-out stream had a tenth to two thirds of its bytes on rings, and gained about 1.3.
The old hold refused writes, and that hung programs. A wait inside the call refuses nothing.

## The wait

A writer that finds its ring full or its pool empty yields until the reader has taken a quarter of the ring. Each byte on a ring earns it a nanosecond of that, up to 2 ms.
A yield that finds nobody else to run costs four times its length, and the spin ends after 100 µs if the reader has taken nothing. A `sendfile` never spins.
Yields are barred, as all others are, after one has lost a time slice.

A *gain* is work for each CPU-second over TCP's in the same round. These are medians and ranges, from builds with and without the wait in shuffled order, on a 32-core KVM guest (AMD EPYC) that ran only these.
Up to four of the cases ran at once, on separate cores.

| Work | Rounds | Without | With | Bytes on rings, % |
|---|---|---|---|---|
| Checked stream, one core | 3 | 2.09 (2.02-2.20) | **3.65** (3.39-3.65) | 26, then 95-100 |
| iperf3, one core | 3 | 1.16 (1.02-1.36) | **2.59** (2.52-3.25) | 49-50, then 98-100 |
| Checked stream by `sendfile`, one core | 3 | 0.54 (0.46-0.66) | 1.57 (0.98-1.59) | 49-52, then 100 |
| Checked stream, 8 cores | 6 | 1.31 (0.89-1.53) | 1.61 (0.91-2.40) | 29-91, then 99-100 |
| iperf3, 8 cores | 6 | 1.30 (0.90-1.38) | 1.35 (0.84-1.52) | 11-45, then 76-100 |
| iperf3 by `sendfile`, 8 cores | 6 | 0.79 (0.61-1.66) | 1.14 (0.49-1.45) | |
| Through a copying HAProxy | 3 | 1.66 (1.58-1.71) | 1.69 (1.64-2.84) | |
| `sendfile` of 64 MiB | 3 | 0.79 (0.72-0.93) | 0.70 (0.59-0.89) | |
| nginx with files of 1 MiB | 3 | 0.73 (0.65-0.74) | 0.76 (0.64-0.83) | |
| Larkspur's heavy mix at peak | 6 | 4.14 (3.35-4.45) | 4.37 (3.62-5.70) | 96-98, then 98-99 |
| Larkspur at peak | 3 | 6.79 (6.26-6.84) | 6.34 (5.41-7.85) | |

Only the rows for one core are clear of the noise. On another such guest, with three cores that other work also used, iperf3 gained 3.61 (3.27-6.41) at 17 GB/s, against release 0.4.0's 1.85 (1.57-3.84).
An earlier form of the wait gave 4.7 (4.0-5.5) there on one core, against 1.4. Its checked stream gave 3.5 (2.6-4.0) against 1.3, with the cores so busy that both ends mostly shared one.

**The goals of 3.3 and 4.0 are missed on separate cores of the first guest,** though nearly all bytes are on rings. The likely bound is [the copy between far cores](streams.md): the reader copies slowly,
and the writer spins meanwhile. That was not profiled. The same guest gives 3.65 on one core, so the next step is to seat a stream's two ends together.

## What else was tried

Three rounds each, on the first guest, with ranges as wide as those above.

| Form | Outcome |
|---|---|
| A quarter of a nanosecond a byte, up to 0.5 ms, whoever runs | As good on the checked stream, but iperf3 on one core gained 1.2 to 2.0. With the limit of 100 µs it gained 2.8 to 3.5. We do not know why |
| A nanosecond a byte, up to 2 ms, whoever runs | Best through HAProxy (2.2 to 3.0), and worst for iperf3 on one core (0.8 to 1.2). So the chosen form charges the two kinds of yield differently |
| Short sleeps in place of yields | The checked stream on one core gained 1.3 to 1.6, against 4.0 to 4.9. A non-blocking write would also sleep |
| Waiting for half of the ring, or for one record | No clear difference |
| Spinning for a `sendfile` too | iperf3 gained 0.8 to 1.1 on 8 cores, against 1.1 to 1.7 with no wait. TCP sends a file with no copy |

## Roomier pools did not pay

This design, which was [adopted later](a-budget-that-follows-the-host.md), makes growth free up to three eighths of the budget, not one, and shrinks no pool in use below five eighths. Both columns have the wait.

| Work | Rounds | Today's pools | Roomy | Shared memory, MiB |
|---|---|---|---|---|
| Larkspur, cold, at 4,000 a second | 3 | 2.39 (2.33-2.71) | 2.40 (1.93-2.80) | 62, then 103 |
| Larkspur at peak | 3 | 6.34 (5.41-7.85) | 7.47 (5.36-7.61) | 93, then 131 |
| The heavy mix at peak | 6 | 4.37 (3.62-5.70) | 3.89 (3.19-5.31) | 179, then 183 |

It costs 40 MiB, and no gain stands out of the noise, so it is not in. Keeping pools without the free growth showed none either, in three noisier rounds. The heavy mix fills the budget under every rule.
The wait takes part of what larger pools would save: cold, it alone raised the bytes on rings from 97 to 99%.

These rounds could not show a gain of under a fifth. Nor did they use a mesh with rare large messages, where an earlier probe had found 4 to 12%. Measure that one before the patch is given up.
