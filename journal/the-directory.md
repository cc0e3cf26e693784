# The directory at 1,000 hosts

**Partly replaced.** A fleet of over 256 hosts now [keeps only a part of the directory](keepers.md) on each.

## The problem

Every host keeps a record of every address, which is 110,000 at the target. Release 0.4.0 walked all of them under the lock that probing needs: for each host that a new worker met, every 50 ms of a doubt,
at each change for containers with the default tenant, and at each 256th change to store them. A departure was sent for each address, host and tick, with no acknowledgement.

## What changed, and what each change gained

One real agent with 110 VMs faced 999 stand-in hosts of 110 VMs (`tests/fleet/measure_crowd.py 1000 110 200`). The stand-ins are real `Node`s in one process. They send no pings, so a real host gets as many again.
Each row is one to five runs, on three cores of a busy machine that the agent shared with the stand-ins. They were not alternated, so only the large steps mean anything.

| After | Cores, with 200 VMs replaced a second | A crash just after a reload | 110 VMs depart |
|---|---|---|---|
| Indexes, and departures in the log | 0.31 to 0.35 | 2.4 to 5.4 s | 0.9 s |
| The store as a log | 0.14 | 3.8 s | 1.0 s |
| Fresh deaths ahead of a backlog | 0.12 to 0.15 | 0.23 to 0.84 s | 0.7 to 1.2 s |

An idle agent took 0.06 cores, nearly all for pings, and 50 to 77 MiB, or 105 with 50,000 connections. Joining took 1.6 to 3.3 s. Release 0.4.0 gave no error in 40 s after a reload at this size, and took 10 s to depart 40 VMs.

- **Indexes.** The dossiers are ordered by address, and listed by host, by time of death and by being adrift. Those lists may hold stale keys, which each use filters. Exact lists would have needed care at each of the places that change a dossier.
- **Departures.** A notice is a copy of the VM's record with a stage, in a byte that was always 0. It follows the record in the log, so it is acknowledged, stored, and reaches a host that comes later.
  After 2,048 small datagrams in a tick, changes wait for the next, and so travel together.
- **The store.** A change is appended. When the log is twice too long, each call copies 1,024 dossiers to a new one.
- **Fresh deaths.** A new session is sent the whole log again, and a death came last. Now up to a third of each datagram repeats the deaths of the last 2 s.

| Option | Why not |
|---|---|
| A new version of the protocol | The two releases would then hear no crash of each other's, and a VM that moved between them would count as vanished. The spare byte costs nothing |
| A departure as a new version of the record | Versions count steps that other rules rely on, and a late one could outrank the arrival |
| `base::Table` for the store | It keeps a second copy of every row in memory |
| Store how far each host's log has been read | It would spare a reload 1 s of work, but is right only together with the records that were stored. Worth doing with the membership |

**Wrong guess.** We limited the stand-ins to 64 datagrams between two ticks, to be fair to commands. They then repeated what had been acknowledged, and a join took 8 and 35 s.
A real host repeats every tick too, with no regard for its peer's load. So 1,000 hosts that start together may do the same to each other, and that has not been tried.

## Between releases

Release 0.4.0 takes a notice for a repeated record, and its own datagrams about departures are now rejected. So a VM that dies in a migration is heard of across releases 0.5 s later, with its true date.
And if its old host crashes while it talks unannounced, a host of the other release takes it for a sign of that host's life. An independent tester, a model, saw no error in 6 s then. It saw no false reset in 36 directed cases and two soaks.

## Schedules

The seeds are those of [the last entry](what-a-dead-vm-leaves.md#results). Each cell has the schedules with a false reset, a late error and a missed death.

| Schedules | Release 0.4.0 | Now |
|---|---|---|
| 100,000 of 3 hosts | 1, 16, 0 | 0, 17, 0 |
| 40,000 of 3 hosts with `--lives` | 3, 84, 5 | 3, 84, 4 |
| 10,000 of 8 hosts | 0, 4, 0 | 0, 4, 0 |
| 64 hosts | 0, 0, 0 in 60 | 0, 0, 0 in 500 |

In the first row 92058751 and 92084067 are now clean, and 92016091 and 92061068 are late. That came with the check's change, which sweeps at other moments and so draws other losses. Neither was traced.

## The code has grown

The fleet had 7,102 lines and has about 7,900. The index, the pings after an exit and the change of address are new, and the rules that decide a verdict were all kept.
To see which could go, each of these was switched off in turn, over 12,000 schedules of 3 hosts, 8,000 with `--lives` and 2,000 of 8 hosts. The counts are summed.

| Without | False resets | Late errors | Missed deaths |
|---|---|---|---|
| Nothing | 0 | 21 | 1 |
| The taps (`overheard`) | 505 | 21 | 1 |
| `check_placings`, `seek`, `tell_of_adrift_vms` or `remind_of_adrift_vms` | 0 | 21 | 1 |
| `pass_on_late_news` or `call_roll` | 0 | 22 | 1 |
| `try_bridges` | 0 | 24 | 1 |
| `suspect_vacant_addresses` | 0 | 21 | 3 |

None was removed: so few schedules rarely meet the faults that they were written for. Those that change nothing here are the first to try without, beside the new [membership](membership.md).
