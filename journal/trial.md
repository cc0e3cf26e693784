# A measured trial

## The problem

[The forecast](forecast.md) promised a stock shop 10 to 39%, and 2% came. The manual's proof was to compare with `agent drain`, which flattered, since a drained shop cost 6 to 9% more than plain TCP.
An operator needs a measurement on the live host, by service, with its uncertainty.

## The choices

| Question | Choice | Why not the others |
|---|---|---|
| What is the same work on both paths? | The bytes that a service writes, which the library counts on both | Rings count writes and the kernel counts segments, so "messages" differ by path. Counting calls on TCP would add to the direct path |
| Whose CPU time? | That of each VM's processes, from `/proc`, and the agent's for the host | VMs need not have cgroups of their own. The machine's busy time has everybody else's work in it |
| What does the library cost on TCP? | The share of `perf` samples that fall in its code, taken off the turns on TCP | A cost for each call would be a fitted constant again. The library cannot be unloaded from a running program |
| Reply times | The [capture's tap](capture.md) without the bytes, in the last sixth of each turn | Timing in the guest at all times would cost on the hot path. The tap slows both paths a little, so CPU time is read while it is off |
| Drift | Turns go rings, TCP, TCP, rings. Each two neighbours give one difference, and those give Student's interval | |
| A killed trial | The agent's switch is not stored, and lapses after 5 s | A process that undoes the drain can be killed with the command, and would undo an operator's own drain too |
| One service at a time? | No, the whole host | A trial would take as many times longer as there are services, and homes work on the whole host |

The sampling misses the system calls that the library adds on TCP. A sample in the kernel tells which instruction made the call, but the library makes the program's own calls from its code too.

## Against a run without Nearwire

`nearwire bench stock --only whole --paths tcp,nearwire` is the truth. The trial ran in the same shop under the same load, through `--observe`.

| Machine | The benchmark's change in CPU time | The trial's | The library's share on TCP |
|---|---|---|---|
| Eight cores of a machine whose others were overloaded | +7.6%, from one round of 20 s | +9% ±19, from 12 turns of 9 s | 3.8% |
| Eight cores of 32, beside the other three runs | -5.7% (-1.0 to -6.5), from three rounds of 16 s | -2% ±7, from 16 turns of 12 s | 3.5% |
| Another such pair, at the same time | -3.8% (-2.0 to -5.7) | -3% ±8 | 3.4% |

The differences are 1.4, 3.7 and 0.8 points, so **two of three are within the goal of three points.** The intervals are too wide to prove any of that: the second machine's host stole up to 1.2 of each run's cores.
The trial therefore said each time that no gain was shown, though the benchmark found a small one twice. No trial of the default ten minutes was made.

Rings carried 80% of the bytes in the trial's turns, against 84 to 88% in the benchmark, so turns of 12 s are a little short. The two side-by-side trials gave each service the same change within seven points.
They found that two of the HAProxies cost 25 to 40% more on rings, while Redis saved 37%. Nobody has looked why.

[A later check on Go](release-0.6.0.md#does-a-trial-misjudge-go) found its CPU time right, and cured reply times that were far too long.

## What it replaced

`status` kept a decaying rate of each VM's ring writes, which was the last part of its forecast. That is gone, and with it one count in every write to a ring.
`assess` still sets short connections aside by two thresholds. That only lowers its share, which would otherwise promise rings to connections of one page.

## Reference: a trial's result

These are the present rules in full. The manual has the common cases.

`nearwire trial` has a live host use rings and TCP by turns, and says what each service gains. It takes ten minutes, and drops no connection. Run it as root, under the host's usual load.

```
$ nearwire trial
SERVICE  CORES  LIBRARY  ON RINGS   CPU TIME  REPLY P50  REPLY P99  VERDICT
vm1       0.15     2.4%    100.0%   -36% +-5  -26% +-22  -24% +-33  keep
vm10      0.13     4.1%     98.7%  +25% +-18  -13% +-21  +11% +-45  costs more
...
(host)    3.78     3.5%     79.8%    -2% +-7          -          -  no gain shown
```

Each change compares Nearwire with plain TCP, and is followed by half the width of its 95% interval. More `--minutes` narrow that.

| Column | Meaning |
|---|---|
| CORES | What the service would use without Nearwire: its CPU time on TCP, less LIBRARY |
| LIBRARY | The share of its CPU time on TCP that was spent in the library's own code |
| ON RINGS | The share of its bytes that rings carried in their turns |
| CPU TIME | The change in its CPU time for the same traffic, which is counted in the bytes that it writes. The host's includes the agent |
| REPLY P50, P99 | The change in the time from a request's first byte to its reply's. It is taken at the client if that is on this host under Nearwire, and otherwise at the server |

| Verdict | When |
|---|---|
| keep | It surely takes less CPU time |
| costs more | It surely takes more |
| longer tail | The p99 is surely over 20% longer. The host gets this verdict if any service does |
| no gain shown | The change is within its uncertainty |

Decide by the host's row. On TCP a sender also does its receiver's work in the kernel, so one service's saving can be another's cost.

- Turns on TCP keep the whole host there, as `agent drain` does. If the trial is killed, the host returns to rings within 5 s. A host that needs rings to keep up will fall behind in those turns.
- The first third of each turn is for settling. Raise `--turn` above its 30 s if ON RINGS is lower than SHARE in `status`.
- The trial does not count the system calls that the library adds on TCP, which matter to services that keep reconnecting or forking. Nor does it count the kernel's time outside processes. [The journal](trial.md) compares it with a run without Nearwire.
- Reply times mean little on a connection that has many requests in flight, as with HTTP/2. VMs under QEMU are left out.

`nearwire status` shows the last result until the machine restarts, and the metrics have it as `nearwire_trial_*`.
`--json` prints `host` and `services`. Their `cpu`, `reply_p50` and `reply_p99` each have `change` and `uncertainty` as shares, and `without` in cores or seconds. A figure is `null` if there was too little traffic.
