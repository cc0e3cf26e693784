# Chance in the short chaos run

We looped `tests/chaos` for an hour, up to five runs at once on six cores of a busy machine, which is harsher than CI. Each run's figures were kept, so that near misses showed too.

| Test | Runs | Failed |
|---|---|---|
| `chaos` | 80 | 0 |
| With AddressSanitizer | 50 | 2 with late errors, both before the judging of inherited doubts. One more lost its build while it ran |
| With ThreadSanitizer | 47 | 1 with late errors |
| `chaos.hands` | 28 | 0 |
| `chaos.second_errors` | 23 | 1, before its change |
| `chaos.claimed_wakes`, `chaos.passed_copies` | 26 each | 0 |

## Late errors

The run's seed crashes a host, and kills another's worker 1.06 s later. All three failures and nearly all near misses were there, since a sanitized worker starts slowly.

| Finding | Change | A sanitized run's slowest error afterwards: median, most |
|---|---|---|
| A new worker restored its VMs only after it had made the bells' namespace, under the kernel's lock on links. It also grew its table of descriptors once that was shared. Under `strace` these took 121 and 41 ms | The first runs beside the restoring, and the second comes first. Their gain was not measured, and they have no test of their own | 1.73 and 2.01 s, in 31 runs |
| The third host's alarms made the new agent a bystander, so its verdict needed a review of 0.3 s | It judges the doubts that it inherits. `RestartedJudge` took 1.9 s, and now 1.7 at most | 1.61 and 3.34 s, in 29 |
| In that one run of 3.34 s, all of one worker stood still for 1.0 s, and no other did. The machine's `/run` was on a busy disk, and an agent in doubt replaces a file there at each tick, under the fleet's mutex | The test mounts a private tmpfs on the agents' live folder | 1.56 and 1.85 s, in 30 |

The rows ran one after another, under a load that varied. **That the disk caused the standstill is a guess,** and 30 runs cannot rule out a failure of one in 30.
With the second change, 20,000 simulated schedules of three hosts had no false reset, and six had late errors.

One other near miss took 1.94 s. A VM crashed while it migrated, in a split and 17% loss, and its partner moved twice. It was not traced.

## What the test left to chance

| Check | Closest call | Change |
|---|---|---|
| 70 whole migrations | 73. A slow machine has more under way when a host crashes | A short move that a crash breaks off is made again |
| Some bulk bytes are due on rings | 1.1 MB in two runs, and up to 150 MB in others | A run with none must still keep every promise, and another follows, up to three in all |
| Rings carry 5% of each style's and each third's co-resident bytes, whatever the excuse | 12%. One stream, of a program whose limits had been lowered, had 17 of that style's 20 MiB | That stays for the whole run, and for groups of 128 MiB. Every group must also have 5% of the bytes that no fault kept off rings, if those are 1 MiB. Of 414 groups, 373 had so many, and the least share was 28% |
| `second_errors` crashed its readers' VM after 0.3 s | It failed once, with the error of a plain reader that was still alive | It waits for their deaths |
| `claimed_wakes` needs its first bytes on rings | By reading | It waits longer for pairing |
