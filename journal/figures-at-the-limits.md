# The figures after the work on limits

We timed 83b94e26 and 9ff3fe09 in turns, from cold starts with fresh seeds, on an otherwise idle guest of 32 AMD EPYC cores. Four labs of 8 cores ran side by side. No run is left out.
The second commit also has the rest of 0.6.0 and the fixes of lost bytes, so these figures do not part the changes. Each change's own entry does. The baseline, bfc806d, was not timed.

Each run is the gain in requests per CPU-second over TCP's, and then p99 over TCP's. The load is 40% of TCP's peak unless a row says otherwise.

## The first series

    nearwire bench load --load 40,10 --tcp-peak 9000
    nearwire bench load --load 40 --tcp-peak 9000
    nearwire bench dense --load 40 --tcp-peak 6500 --warmup 14 --seconds 8
    nearwire bench work --tcp-peak 3500
    nearwire bench peak
    nearwire bench dense --workers 24 --connections 120000 --load 40 --tcp-peak 4000 --warmup 8 --seconds 6

Each had `--rounds 1 --paths tcp,nearwire`.

| Work | 83b94e26 | 9ff3fe09 | Goal |
|---|---|---|---|
| Larkspur | 2.68; 0.24†, 2.40; 0.97, 2.20; 0.89, 2.51; 0.46, 2.35; 1.00, 2.65; 1.00 | 2.48; 0.54, 2.06; 0.77, 2.46; 0.58, 2.36; 0.67, 2.40; 0.73, 2.42; **2.15** | 3.0; 0.9 |
| At 10% | 2.59; 0.41, 1.53; 2.29, 1.27; 1.02 | 2.37; 0.47, **1.02; 2.54**, 2.69; 0.66 | |
| At peak | 7.28; 0.14†, 7.26; 0.14, 7.96; 0.15 | 7.57; 0.12, 7.32; 0.14, 6.91; 0.13 | |
| With 50 µs of work | 1.41; 1.06, 1.30; 1.11, 1.32; 1.00 | 1.29; 0.73, 1.29; 0.75, 1.33; 0.73 | 1.3; 1.0 |
| The dense host | 1.38; 3.01†, 1.42; 3.46, 1.16; 3.03 | 1.10; 1.36, 1.38; 0.80, 1.45; 0.45‡ | 1.6; 1.0 |
| With 24 workers | 0.27; 1,038, 0.79; 3.28, 0.52; 206 | 0.82; 5.02, 0.78; 3.16, 0.80; 4.90 | 1.3; 1.0 |

† Over a tenth of a core was stolen during TCP's turn, so we do not count it. ‡ TCP's own p99 was 44 ms, against 2 to 4 in the other runs, so we do not count that either.

## The second series, beside sockmap

    nearwire bench load --load 40 --tcp-peak 9000
    nearwire bench dense --load 40 --tcp-peak 6500 --warmup 10 --seconds 6
    nearwire bench stock --only whole --warmup 4 --seconds 5 --turns 10
    nearwire bench chain --load 40
    nearwire bench short --only fork --seconds 2 --warmup 1

Each had `--rounds 1 --paths tcp,sockmap,nearwire`. Sockmap's column has the ranges of all six runs.

| Work | 83b94e26 | 9ff3fe09 | Sockmap | Goal |
|---|---|---|---|---|
| Larkspur | 2.45; 0.89, 2.36; 1.52, 2.74; 0.81 | 2.15; 0.76, 2.13; 0.94, 2.49; 0.67 | 1.43–1.63; 0.47–0.73 | 3.0; 0.9 |
| The dense host | 1.38; 1.88, 1.36; 4.32, 1.29; 2.10 | 1.22; 0.94, 1.09; 1.03, 1.17; 1.13 | 1.27–1.40; 0.49–0.63 | 1.6; 1.0 |
| The stock shop | 1.09; 0.97, 1.14; 1.32, 1.06; 1.35 | 1.05; 1.35, 1.16; 0.77, 1.13; 0.86 | 1.08–1.16; 0.66–0.90 | 1.15; 1.0 |
| The chain of six | 1.43; 0.98, 1.49; 0.83, 1.44; 0.81 | 1.31; **2.63**, 1.49; 0.91, 1.43; 0.86 | 1.10–1.33; 0.69–1.34 | 1.3; 1.0 |
| Its peak | 1.48; 0.67, 1.47; 0.68, 1.10; 0.74 | 1.63; 0.65, 1.47; 0.70, 1.36; 0.81 | 1.18–1.46; 0.70–0.84 | |
| Short connections at peak, the first case | 0.88; 1.24, 0.90; 1.19, 0.87; 1.19 | 0.88; 1.20, 0.92; 1.18, 0.83; 1.28 | 1.29–1.40; 0.94–1.02 | 0.95; 1.1 |
| The second case | 0.83; 1.52, 0.81; 1.53, 0.83; 1.35 | 0.78; 1.59, 0.79; 0.74, 0.87; 1.29 | 1.10–1.48; 0.53–1.09 | 0.95; 1.1 |

Our filter cut the names of the last two. Going by their order, the first server preforks and the second forks for each connection.

Rings carried 99% of Larkspur's bytes, 97 to 98% of the dense host's and 100% of the chain's. **The stock shop's share fell from 91–92% to 79–86%,** since [a socket that HAProxy moves](one-wake-up-for-a-message.md) goes by TCP for a while.

## What they say

- **The tail is shorter, and the gain has paid for it.** Larkspur's median went from 2.43; 0.93 to 2.40; 0.73, and the dense host's from 1.36; 3.03 to 1.17; 1.03. The dense host now gains less than on sockmap.
- **24 workers no longer collapse,** as they did in two runs of three. They stay on TCP, cost a quarter more than it, and have 3 to 5 times its p99.
- **Three runs had a p99 of over twice TCP's with next to no stolen time.** So stolen time does not explain [the long tails that homes still have](homes-that-give-way.md). They are not traced.
- Short connections have not moved. [The counts](short-connections-counted-again.md) say why.

[The dense host's table](where-a-dense-hosts-time-goes.md) shows where its time goes. What stands in the way is at the ends of [homes](homes-that-give-way.md#what-stands-in-the-way), [cold starts](cold-starts.md#what-stands-in-the-way) and [commands](commands-on-a-busy-host.md).

## The testers' scripts

On 9ff3fe09 and idle cores, the four scripts of a host's limits passed once each: the two bursts, the cold start and the drain. The crash of a VM with 120,000 connections passed six times in a row, and the swarm with slow hosts once.
Four scripts of crashes still fail: the migration that is called off, the restarted server, the standby, and the dense host whose agent is killed. Those of the witness's bound socket and of the reused address passed once, though nothing was aimed at them, so we do not count them as fixed.
