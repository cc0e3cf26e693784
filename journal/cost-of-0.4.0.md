# What the fixes of 0.4.0 cost

Nothing was tuned. Each design's own entry has its smaller costs.

## Larkspur

Release 0.3.0 (113b47f) and 395bc91 took turns on a quiet KVM guest with 32 AMD EPYC cores, of which the benchmark uses 8. Each run was
`nearwire bench load --load 40 --rounds 1 --paths tcp,nearwire`, and then the same for `peak`. No run is left out.

| | 0.3.0 | 395bc91 |
|---|---|---|
| Gain at 40% load | 3.34, 3.21, 3.45 | 3.46, 3.62, 2.96 |
| p99 over TCP's there | 0.80, 0.98, 0.87 | 0.80, 0.78, 1.28 |
| Requests per CPU-second there | 3,962, 3,655, 3,595 | 3,719, 3,512, 3,175 |
| Gain at peak | 9.09, 7.09, 8.61 | 9.94, 8.04, 7.40 |
| Requests per CPU-second there | 14,300, 10,400, 13,200 | 16,300, 13,600, 11,300 |
| Bytes on rings | 98.9% to 99.3% | 98.7% to 99.2% |

The ranges overlap, so three runs show no cost for Larkspur. They cannot rule out one of about 10%. The worst run at 40% was the new code's,
both in gain and in p99. The open loop's rate follows TCP's peak in that run, and was lower in the new code's three runs.

**Wrong guess:** the sketches of these fixes had cost 15% at 40% load and a quarter at peak, and we expected as much. Most of that was a poll of
each socket every 4 ms, which [the upkeep](upkeep.md) leaves out where an epoll set already asks the kernel.

### After the second round of fixes

The same method compared 0.3.0 with dc3d6bc. An earlier set of six runs is not shown, since its command cut the gains off the output.

| | 0.3.0 | dc3d6bc |
|---|---|---|
| Gain at 40% load | 3.16, 2.72, 3.02 | 3.16, 3.01, 3.02 |
| p99 over TCP's there | 0.96, 1.24, 1.36 | 1.03, 1.17, 1.03 |
| Gain at peak | 8.47, 6.53, 8.56 | 6.32, 6.32, 9.32 |
| Requests per CPU-second there | 14,000, 9,940, 13,700 | 8,630, 9,960, 13,300 |
| The agent's cores at peak | 0.023, 0.028, 0.028 | 0.035, 0.035, 0.035 |
| Bytes on rings | 98.9% to 99.3% | 98.9% to 99.1% |

There is no cost at 40%. At peak the median is a quarter lower, but each commit had both slow and fast runs, so three cannot tell a cost from chance.
The agent does take about a quarter more.

### After the third round of fixes

| | 0.3.0 | 161afff |
|---|---|---|
| Gain at 40% load | 3.42, 3.54, 3.16 | 3.63, 3.46, 3.31 |
| p99 over TCP's there | 0.90, 0.81, 1.04 | 0.66, 0.89, 0.97 |
| Gain at peak | 7.79, 7.97, 8.26 | 6.95, 8.40, 7.08 |
| Requests per CPU-second there | 12,800, 12,700, 15,500 | 12,100, 12,900, 11,200 |
| The agent's cores at peak | 0.023, 0.025, 0.025 | 0.035, 0.035, 0.037 |
| Bytes on rings | 99.0% to 99.3% | 99.0% to 99.1% |

There is no cost at 40%. At peak the median is 11% lower. The ranges overlap, but this is the second set whose median is lower, so a cost there is likely.

### After the last round of fixes

| | 0.3.0 | 0fde94f |
|---|---|---|
| Gain at 40% load | 3.18, 3.44, 2.71 | 3.15, 2.76, 3.14 |
| p99 over TCP's there | 1.01, 0.76, 0.63 | 1.10, 1.06, 0.78 |
| Gain at peak | 7.95, 3.69, 9.14 | 4.87, 4.50, 8.26 |
| p99 over TCP's there | 0.16, 0.31, 0.10 | 0.32, 0.31, 0.18 |
| Requests per CPU-second there | 13,000, 4,600, 13,100 | 6,970, 4,320, 13,000 |
| The agent's cores at peak | 0.026, 0.120, 0.023 | 0.052, 0.140, 0.036 |
| Bytes on rings | 98.8% to 99.4% | 98.6% to 99.3% |

The median at peak is 39% lower. The machine was disturbed: in the second run of each commit its cores waited 6 s for their host, and 0.3.0 gained only 3.69.
No such wait explains the new code's first run. So we ran a second set, on the final code. No core waited over 0.3 s in it.

| | 0.3.0 | 4017378 |
|---|---|---|
| Gain at 40% load | 2.95, 3.23, 3.35 | 3.25, 3.25, 2.83 |
| p99 over TCP's there | 1.27, 0.88, 0.97 | 1.00, 0.91, 1.56 |
| Gain at peak | 7.07, 7.57, 7.58 | 7.02, 8.26, 8.97 |
| p99 over TCP's there | 0.20, 0.19, 0.20 | 0.21, 0.16, 0.16 |
| Requests per CPU-second there | 11,300, 12,800, 11,900 | 10,300, 12,000, 13,900 |
| The agent's cores at peak | 0.027, 0.027, 0.028 | 0.043, 0.034, 0.031 |
| Bytes on rings | 98.8% to 99.2% | 99.0% to 99.2% |

Over all six runs the medians are 3.21 and 3.15 at 40%, and 7.58 and 7.64 at peak. The manual gives those of the new code. So no cost shows for Larkspur, though the
runs vary too much to rule out a small one. The agent takes about a third more.

### After the fixes to slow readers, `sendfile` and arguments

The first set ran during a full CI, which seems to have shared its host: TCP's own requests per CPU-second were at about half their usual level.

| | 0.3.0 | ad364b6 |
|---|---|---|
| Gain at 40% load | 1.78, 2.69, 2.87 | 1.97, 2.72, 1.96 |
| Gain at peak | 4.76, 7.54, 4.99 | 5.31, 3.37, 4.48 |
| Bytes on rings | 98.0% to 99.1% | 96.7% to 98.7% |

One of those runs of the new code is under the 97% that we ask of Larkspur. The second set ran with no CI beside it.

| | 0.3.0 | 9aa6e16 |
|---|---|---|
| Gain at 40% load | 3.14, 3.18, 3.03 | 3.19, 3.24, 3.06 |
| p99 over TCP's there | 1.06, 0.96, 1.07 | 0.99, 0.87, 1.15 |
| Gain at peak | 7.82, 8.63, 7.27 | 7.17, 8.61, 8.09 |
| p99 over TCP's there | 0.15, 0.14, 0.21 | 0.20, 0.18, 0.19 |
| Requests per CPU-second there | 13,500, 12,200, 12,900 | 11,900, 12,400, 13,100 |
| The agent's cores at peak | 0.025, 0.026, 0.021 | 0.033, 0.034, 0.032 |
| Bytes on rings | 99.1% to 99.3% | 99.0% to 99.3% |

No cost shows on a quiet host, beyond the agent's third. On a busy one the new code may lose more than 0.3.0, but three runs cannot tell.

## Stock programs

The same method compared 0.3.0 with d14389a. These are the gains of every run, and rings carried 99.9% of the bytes or more in each.

| Work | 0.3.0 | d14389a |
|---|---|---|
| Redis, checked | 10.5, 11.0, 8.19 | 13.4, 8.86, 10.3 |
| Redis with redis-benchmark | 11.4, 11.2, 11.2 | 10.4, 11.6, 12.7 |
| nginx, checked | 4.07, 4.09, 4.32 | 3.90, 3.78, 4.01 |
| nginx with wrk | 4.36, 3.96, 4.16 | 4.35, 4.20, 4.11 |
| Go, framed RPC | 5.08, 4.96, 6.96 | 5.10, 5.50, 5.48 |
| Go, `net/rpc` | 2.40, 2.24, 2.31 | 2.10, 1.90, 2.37 |
| `net/http` at peak | 1.72, 1.61, 1.55 | 1.75, 1.54, 1.99 |
| `net/http` at 40% | 1.74, 1.68, 1.68 | 1.71, 1.84, 1.51 |
| gRPC at peak | 1.30, 1.65, 1.61 | 1.43, 1.47, 1.51 |
| gRPC at 40% | 1.51, 1.34, 1.45 | 1.62, 1.55, 1.44 |

Only the checked nginx is lower in all three runs, by about 5%.

## Other work

These are the real costs. The other benchmarks were not run again.

| Work | Cost |
|---|---|
| A stream that outruns its reader | From over 90% on rings to between 8% and 79%. [No hold](no-hold.md) has the figures |
| Splicing proxies, sshd, servers that are started for each connection, workers that are passed connections | No rings |
| Redis during a snapshot | TCP. On a sketch of the rule it fell from 683,000 requests a second to 41,000 |
| A half-closed connection | TCP |
| `exec` or passing with unread ring bytes | About 10 ms for each socket, and up to 5 s with no agent |
