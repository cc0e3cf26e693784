# What the soaks of 0.4.0 found

The first soak ran four times at full size on release 0.4.0, with `--default-sockets 100 --congestion reno`, on about 10 cores of a saturated machine with Linux 7.3. It checked 446 GB through
19,000 migrations and 958 VM crashes, and found no wrong byte, false EOF, needless reset or leak. **Every run broke other rules.** [The journal](a-stricter-soak.md) has each, and the earlier ones.

- **The promise of an error within 2 s did not always hold.** Of 6,704 partners, 28 waited 2.0 to 5.7 s, not counting the time of second faults. Most followed a killed agent or a death in a migration.
- With that time, 735 waited over 2 s, as in their own pause or their agent's absence. The longest such wait was 30 s.
- Sixteen ends stood still for 6 to 10 s, all but one while a migration was held up. Three migrations reported an agent that did not answer. Eight bulk streams had under half of their bytes on rings.

A model that wrote none of the code then checked 13 records of its own, with 20,000 connections and 43 GB, against the promises. They had no wrong byte or false EOF.
Some errors came late behind a second fault. One reader hung for good, and [its likely cause](bugs/fork_beside_wait_loses_read_edge.md) was fixed afterwards. [The journal](the-last-record.md) says which promises those records could judge.

The second soak ran six times before that release's last changes, and broke no rule in 82,741 ends. [The journal](the-second-soak.md) has those runs.

## Seen once or seldom, and never traced

- About one short soak in 70 had errors after 2.0 to 2.5 s on busy cores, and one in about 550 a reset of a healthy connection. A likely cause of each is fixed, but that is not proved.
- Under release 0.3.0 a blocked reader once slept for 7.5 s with bytes waiting. Its likely cause is fixed, but that is not proved.
- Under release 0.3.0 a few bulk connections stayed on TCP with room in the budget. Two causes are fixed, and it is not proved that there is no third.
