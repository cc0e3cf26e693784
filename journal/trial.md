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

The trial said that no gain was shown, which is right. Its interval is too wide there to show agreement within three points.
