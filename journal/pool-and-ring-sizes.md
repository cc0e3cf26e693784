# How large pools and rings should be

This follows [who pays for a ring](memory-limits.md). All runs were on KVM guests with 8 AMD EPYC cores.

## The problem

Larkspur's peak held about 100 MiB of shared memory, and over 200 with the heavy mix, against a goal of 96. And in the chaos soak rings carried 82%
of the bytes between co-resident VMs with 256 MiB, and 38% with 16 MiB, where 0.2.0 had 95% and 87%. The two pull in opposite directions.

## Pools

A mesh's *usual* memory is 560 KiB for each channel, or five sixteenths of the budget if that is more. Speed is requests per CPU-second over
that of the old price, in two to five shuffled rounds.

| Price of growth | Typical mix | Speed | Heavy mix | Speed | Heavy mix on rings |
|---|---|---|---|---|---|
| 2.5 times the square of the pool's blocks, up to 8,192 | 97 to 109 MiB | | 202 to 211 MiB | | 99.1% |
| 4.5 times | 96 to 98 MiB | 0.90 | 197 to 203 MiB | 0.91 | 98.9% |
| Doubled for each quarter past the usual, with no ceiling | | | 144 MiB | 0.90 | 96.8% |
| For each 16th | 89 to 91 MiB | 1.02 | 113 MiB | 0.87 | 92% |
| For each 64th | 87 to 94 MiB | 1.03 | 96 MiB | 0.78 | 89% |
| **For each 16th, up to 8,192** | 88 to 91 MiB | 1.04 | 179 to 194 MiB | 0.99 (0.80 to 1.06) | 98.5% |

Rounds of one build differ by a tenth or more, so only the 0.78 is clear of the noise. The typical mix meets the goal at no cost. The heavy mix can, for
a fifth of its speed: its replies reach 1 MiB on each of 144 channels, so a smaller pool spills them. We kept the speed. An operator who wants the
memory sets a lower budget.

**Wrong guess:** that a higher price for every pool would do. The number of shortages falls so steeply with size that the size hardly moved.

## The chaos soak

These are single runs of 40 s, with seed 501 and the full soak's other options.

| Ring | Price | 256 MiB | 16 MiB |
|---|---|---|---|
| 1 MiB | The old one | 87% | 45% |
| 1 MiB | Lower below the usual memory, and doubled for each 64th above it | 86% | 48% |
| 1 MiB | None until the budget is nearly spent | 87% | |
| 4 MiB | The old one | 90% | |
| 4 MiB | None until the budget is nearly spent | 95% | |

The soak's streams send bursts of 16 KiB to 8 MiB, with rests between them. 0.2.0 kept those on small rings by refusing the writer, which is the wrong
result that [flow control](flow-control.md) removed. Now a burst stays on its ring only if there is room for all of it. With 16 MiB for 40 VMs there is
not. A blocking writer could still be made to wait for a moment, unnoticed, but such programs are one style in five there, and we did not build it.

## Rings

Requests per CPU-second over TCP's, as medians of three rounds in one run.

| Most unread bytes in a ring | 1 MiB | 2 MiB | 4 MiB |
|---|---|---|---|
| `sendfile` of 64 MiB | 1.16 | 1.10 | 1.44 |
| nginx with files of 1 MiB, and its p99 | 1.27, 1.24 | 1.22, 1.01 | 1.36, 0.91 |
| A checked stream | 2.65 | 3.00 | 3.21 |
| The same by `sendfile` | 2.17 | 2.04 | 1.67 |
| Larkspur's heavy mix, over that with 1 MiB | | | 0.85 (0.84 to 1.36) |

We kept 1 MiB. The gains are mixed, and with 4 MiB two stalled connections would take a channel's whole pool. Whoever raises `kRingBytes` must also
change `end_spill`, which looks for full kernel buffers only past a ring's worth on TCP. With 4 MiB it never found them, and a slow reader's stream
never came back.
