# Testing the agents that follow addresses

A model that wrote none of [the redesign](keepers.md) tested it with real agents and programs. **It found no broken promise.**

## The promises

1. A partner gets an error within 2 s of a VM's or a host's crash, and never a clean end or wrong bytes.
2. No healthy connection is reset by a migration, a pause, an agent's reload or death, packet loss, or a partition of under a second.
3. Both hold beside agents of 0.5.0, and among agents with different values of `fleet.directory_hosts`.
4. `vm arrive` with no `vm depart` keeps the key of the VM's tenant.
5. `fleet retire` refuses a host that answers and has VMs.

## The method

`tests/fleet/record_faults.py` gives each host of a lab two VMs. Each keeps two idle connections, a busy one and a stream of brief ones, and both ends log how each connection ends.
A crash follows another fault by 0 to 1 s, and most often hits the same VM, which then starts again on any host with its old address. Times count from the return of the crash's command.

The dead VM's host sends resets of its own, which would hide a loss of the news. So most runs kill each witness before each crash.
*Hard* runs add 5% loss at every host, reloads of all agents at once, and crashes of a third of the hosts with a VM's crash soon after.
`fleet.directory_hosts` was 4, or was drawn from 4 and 256 at each reload where the table says mixed. The machine's 24 cores had a load of 75 to 800.

| Hosts | Run | Seeds | Deaths | Errors in time | Late, or false resets | Slowest |
|---|---|---|---|---|---|---|
| 13 | With the whole directory, as a control | 1 | 39 | 243 | 0 | 1.24 s |
| 13 | Plain | 1, 11 | 68 | 503 | 0 | 1.51 s |
| 13 | With witnesses | 2 | 34 | 254 | 0 | 1.48 s |
| 24 | After 200 s of no faults, which outlasts `kInterest` | 4 | 25 | 201 | 0 | 1.17 s |
| 13 | Mixed, with half of the agents on 0.5.0 at the start | 3 | 33 | 269 | 0 | 1.24 s |
| 18 | The same, hard | 7 | 85 | 500 | 0 | 1.36 s |
| 18 | Hard | 5, 6, 10 | 234 | 1,272 | 0 | 1.55 s |
| 18 | Hard, with witnesses | 8 | 91 | 503 | 0 | 1.46 s |
| 30 | Hard | 9 | 135 | 775 | 0 | 1.53 s |
| 13 | With `partition_ms = 4000`, to show that the check can fail | 1 | 10 | 54 | 22 late | 2.74 s |

Only seeds 10 and 11 ran on the last commit. The others lack its last few changes. Connections that crossed a cut of 3 s were reset, as the manual says.

`tests/fleet/ask_the_fleet.py` tried the last two promises on every other host of 14, also with one bystander cut off. All kept them, within 0.03 s.

## Two things that went wrong

- Seed 9 had one end of file, exactly 5 s after its connection opened. The test's own program then closed a connection whose greeting took 5 s, which loss can cause. That limit is gone.
- In a first run of seed 5, at a load of 800, one agent did not answer `agent reload` within 5 s. Its log was not kept, and the same seed then passed. The cause is not known.

## The changed tests

- `Observers` waits 0.6 s only when its agents follow. With the default setting it is as strict as before. The wait stands for a real loss, which the manual lists.
- `test_large_fleet.py` now bounds the records from both sides. That fits the design, but no test now has one agent hold 40,000 records, which it still must beside hosts of 0.5.0.

## Not tested

The lease's 30 minutes, more than 30 hosts, queues, VMs under QEMU, checkpoints, and containers with the default tenant.
