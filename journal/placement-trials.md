# Trials of placement

**Partly replaced.** Homes remain, and [one rule for placement](one-rule-for-placement.md) now sizes them.

[The figures before 0.5.0](figures-before-0.5.0.md) had losses that placement might cure. [Goals and bounds](goals-and-bounds.md) has the profiles.

## Method

A patched planner ([first](alternatives/placement/first-switches.patch) and [second](alternatives/placement/second-switches.patch) switches) read its rule from a file. One running shop went through the rules in shuffled order, with 2 s measured for each.
TCP ran just before, with the same seed. So the rules alternate with each other but not with TCP, and a shop is older than in the manual's rounds. Figures are medians, with ranges in brackets.
A KVM guest with 32 AMD EPYC cores ran four shops side by side. In the three sets its cores waited 9, 5 and 83 s for their host, in about 400 s each.

**A wrong start.** In an earlier set the agent's switches never reached its worker, and the cores waited 522 s. Identical builds then gained 1.75 to 2.89 in one round, and one "lost" three restarts of three. Check that a switch acts before timing it.

## A crowd that is mostly on TCP

With 110 VMs of 24 workers, many workers have no rings, so the planner takes them for other work. It leaves them their cores, and one more. The crowd then had six homes on eight cores, even at peak.
The rule tried: with under 60% of its bytes on rings, a crowd lends most of the spare core to that other work, and takes every core when it is full.

| 24 workers | Turns | As planned | With the rule | TCP |
|---|---|---|---|---|
| Peak rate over TCP's | 5 | 0.92 (0.79–1.05) | 1.06 (0.94–1.17) | |
| Another seed | 5 | 0.93 (0.85–1.19) | 1.02 (0.97–1.19) | |
| A third, in the noisier set | 7 | 0.72 (0.64–0.77) | 0.83 (0.74–0.87) | |
| Gain in those three | | 1.04, 1.07, 0.85 | 1.08, 1.05, 0.85 | |
| Their p99, in ms | | 144, 115, 152 | 126, 94, 146 | 144, 113, 137 |
| p99 at 60% | 5 | 6.2 (3.7–115) | 3.5 (2.9–4.0) | 3.0 |
| p99 at 70%, in the noisier set | 7 | 192 (29–434) | 21 (9–105) | 4.8 |

The rate was higher in 16 of the 17 pairs of turns. **The cost of a request does not change, and the host can still lose to TCP.**
Only the noisier set had the rule's final conditions. The others had wider ones, which this host also meets. Larkspur's 40 VMs and the Go mesh are no crowd on 8 cores, and were not timed with it.

The rule is in the product.

**Wrong guess: that this host should retreat from rings.** In one round of eight turns it gained 0.96 with 36% of its bytes on rings, 0.92 with no homes, and 0.92 with only 7.5% on rings. What remains is the direct path, cold in 2,640 processes, and the agent.

## Homes at a stop

A program that only computes after the agent's SIGTERM keeps its core. [Suspending every home](alternatives/the-tail/suspended-homes.patch) cures that, at this cost to a restart.

| Load over TCP's peak | The worst second's p99 in ms: homes kept | Suspended |
|---|---|---|
| 0.4 | 4.0, 2.5, 2.6, 1.7 | 6.6, 3.6, 2.5, 4.2 |
| 0.75 | 4.0, 3.4, 3.1, 2.5 | 16, 8.5, 6.8, 12 |
| 1.5 | 1.5, 1.5, 1.7, 2.2 | 17, 17, 79, 32 |

A compromise suspends them only where the processes use under a fifth of their cores, which should lie between the first two rows. It was tested, but not timed. **The fault would remain on a busier host, and after SIGKILL.**

The compromise is in the product.

A test of a program that goes on over TCP after SIGKILL failed once in 12 runs of that build beside a busy loop, and in none of 20 of 199d09e3 without one. It was not traced, and is not in the suite.
By our reading a process can miss the hang-up if it never waits for rings again, and then never calls for the agent.

## Trades that were not made

| Work | Rule | Gain: as planned | With it | p99 in ms: as planned | With it | TCP |
|---|---|---|---|---|---|---|
| 110 VMs at 40%, two seeds | One core each | 2.44, 2.31 | 2.75, 2.63 | 1.5, 1.4 | 3.0, 2.7 | 2.5, 1.8 |
| | Two shared cores, not three | | 2.65, 2.62 | | 4.1, 2.9 | |
| 250 VMs | One core each | 2.09 | 2.21 | 2.1 | 6.4 | 2.1 |
| `dense` at 40% | One core each | 1.30 | 1.36 | 2.7 | 7.0 | 4.6 |
| | Five shared cores, not six | | 1.31 | | 4.2 | |
| | No homes | | 1.10 | | 4.0 | |
| The same, in the noisier set | Nobody leaves | 1.01 | 1.03 | 5.6 | 8.3 | 4.8 |
| `dense` at peak | Every core | 1.70 | 1.63 | 200 | 169 | 225 |
| Larkspur at peak | Every core, for 12% more requests | 8.91 | 8.89 | 4.9 | 4.1 | 40 |
| `large`, in the noisier set | Five homes, not eight | 2.80 | 3.40 | 2.6 | 4.1 | 2.5 |
| Larkspur at 10% | No third core | 2.52 | 3.00 | 1.25 | 1.3 | 1.5 |
| Two more seeds, in the noisier set | | 2.02, 3.74 | 2.46, 3.73 | 2.0, 1.4 | 1.9, 1.6 | 3.0, 1.6 |
| 5% local at 40%, 4 cores a host | No homes | 1.25 | 0.98 | 4.0 | 3.2 | 5.3 |
| | Every core | | 1.15 | | 3.0 | |
| Two more seeds | Every core | 1.18, 1.11 | 1.14, 1.04 | 4.2, 4.9 | 3.1, 5.9 | 3.1, 3.4 |
| The same, 8 cores a host | No homes | 1.13 | 1.00 | 2.4 | 2.9 | 1.9 |

- **110 VMs and `large` reach their goals' gains only with a longer tail than TCP's.** The choice for 110 VMs is between two cores and three, with nothing in between.
- **The revert f59a734d was right about cost.** Homes give the 5% local shop 13 to 27% more. Its p99 stays at about 1.3 times TCP's, and no rule shortened it reliably.
- **The third core at light load is not free.** Without it two seeds gained a fifth more, though their ranges overlap. The third mostly had one core either way. This is the best lead that is left.
- nginx with 1 MiB files gained 0.70, 0.81 and 0.89, and with a sleep for every writer 0.70, 0.72 and 0.90, at a far lower rate. A larger ring as well gave 0.73, 0.78 and 0.89. These are of the starved set, where the guest's switches did act.
