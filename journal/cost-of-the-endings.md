# What the rules for endings cost

We timed 83b94e26 and 4406c496 in turns, on 8 cores of an otherwise idle AMD EPYC guest. The second also has the rest of 0.6.0, so the figures do not part the fixes from that.

    nearwire bench load --load 40 --tcp-peak 9000 --rounds 1 --paths tcp,nearwire
    nearwire bench peak --rounds 1 --paths tcp,nearwire

| Larkspur, over TCP | 83b94e26 | 4406c496 |
|---|---|---|
| Gain at 40% | 2.52, 2.57, 2.43 | 2.74, 2.86, 2.83 |
| p99 at 40% | 1.66, 1.25, 1.52 | 1.25, 1.10, 1.27 |
| Gain at peak | 5.01, 5.83, 7.28 | 7.15, 7.21, 6.57 |
| p99 at peak | 0.27, 0.22, 0.14 | 0.17, 0.20, 0.17 |

No cost shows. Sockmap was not run, nor were short connections or forks, where the new system calls lie.

An earlier set of three runs had the dense host too, but our filter dropped its main gain and the rows' names. Going by their order, the dense host's p99 was 3.26, 1.76 and 3.48 times TCP's before, and 1.53, 5.38 and 2.02 after. Larkspur's at 40% was 1.60, 1.50 and 1.09 before, and 1.12, 1.12 and 1.16 after.
