# Breaking the restructured agent and fleet

The agent had just become a broker and a local part with one store, and the fleet had a new directory and a new check of connections.
A model that wrote none of it read the code for races, and then ran it as an operator would. The machine was busy, with a load of 50 to 170 on 32 cores,
and the runs had four of them. Each find was run on 0.4.0 too.

## What broke

The guess was that the asynchronous messages would be the weak part. But every find here was in the store.
It had replaced four mechanisms, and each of those had covered a case for which no test existed.

| Case | Harm | Now |
|---|---|---|
| [A full `/run`, and a worker that dies in a hand-back](bugs/full_run_and_killed_worker_break_hand_back.md) | Lost bytes | Fixed |
| [A full `/run`, and 461 migrations](bugs/full_run_ends_migrations.md) | No more departures | Fixed |
| A killed agent whose successor has [another path to the state folder](bugs/killed_agent_forgets_vms_by_another_path.md), or [a new `/run`](bugs/killed_agent_forgets_vms_with_new_run.md) | All VMs forgotten | Fixed |
| [A VM's death during an upgrade by restart](bugs/death_during_upgrade_by_restart_is_unreported.md) | No error | Fixed |
| Going back to 0.4.0 by a reload or a stop, with a hand-back held up for over 1 s | Lost bytes | Fixed. It has no script |
| An upgrade by reload on a full `/run`, with such a hand-back | A reset | Fixed. It has no script |
| [Going back while the exported records are stale](bugs/going_back_takes_stale_records.md), which came with those fixes | A departed VM is present | Fixed |
| Each lab left its hosts' stores: 1,149 of them, 396 MB, after ten minutes of tests | Fills `/run` | Fixed |
| [`/run/nearwire` is deleted, and the worker dies within 1.5 s](bugs/deleted_store_and_killed_worker_forget_vms.md) | All VMs forgotten | Open |

These remain too, and have no script:

- The agent does not start if `/run/nearwire` is read-only, even with its state folder elsewhere. 0.4.0 did.
- If the whole agent is killed and 0.4.0 is started in its place, a hand-back that was under way is lost, and the totals can fall.
- If the agent is stopped and 0.4.0 is started, a VM whose process ended in between gives no error while its programs live on. 0.4.0 finds no pulse.
- Departures no longer cross between the releases. A VM had left its host and was talking, but nobody had announced it, and that host crashed. A host of the other release
  took the VM for a sign of life, and a partner of another VM there had no error in 6 s. Within one release it took 1.4 s.

## What held

**Departures.** Four VMs ran echo programs with long connections, short ones and short-lived processes. A thread for each VM made it depart, arrive, be removed and be added,
often within a millisecond of each other. Another thread drained the host, set switches, reloaded, stopped or restarted the agent, killed the worker or the supervisor,
and swapped 0.4.0 and the new program. After each confirmed departure, and again 5 to 100 ms later, the header of every channel that the VM's programs had mapped was read through `/proc/PID/map_files`.

| Runs | Departures | Swaps of release | Open channels after one | Errors or wrong bytes |
|---|---|---|---|---|
| Five, on the ordinary build | 3,914 | 97 | 0 | 0 |
| Two, with ASan and UBSan | 1,525 | 0 | 0 | 0 |
| One, with TSan | 533 | 0 | 0 | 0 |

In about half of all rounds the same look found an open channel before the departure, so it could see one. No sanitizer reported anything.

**Upgrades.** 0.4.0 was given departed, removed and released VMs, tenants, IPv6 addresses, odd names, switches, a budget and a drain. After an upgrade by reload, stop or kill,
and then a killed worker, the records were equal field by field, and so were the totals. A hand-back that was held between dissolving its socket and restoring it was finished after each of the three.

**Mixed fleets.** Six stories of a migration ran on six mixes of the releases over the source, the target and the partner's host: a crash after the departure, a late announcement, a pause,
the source's death before and after the announcement, and its upgrade in between. None of the 36 reset a healthy connection, and the latest error came after 1.49 s.

**Soaks.**

| Soak | Migrations | VM and host crashes | Latest error | Breaches |
|---|---|---|---|---|
| `lab chaos`, 3 hosts of 4 VMs, seeds 730611 and 552907 | 1,167 | 98 VMs | 1.50 s | None |
| An independent checker, with the agents reloaded between the two releases at random | 137 | 51 and 7 | 1.35 s | Five writes after a crash that the checker dated 2.5 s early: the peer was itself still writing |
| The same checker, with TSan | 72 | 30 and 2 | 1.14 s | One connection refused as the servers started |
| The same, with ASan | 84 | 35 and 5 | 1.52 s | Ten such refusals. One error and one hand-over waited 3.2 s for an agent that had been frozen |

**Leaks.** In a minute, 156 VMs with programs and 6,200 without came and went, by crash, removal and migration. The worker went from 45 descriptors, 7 threads and 1.4 MB to 48, 7 and 4.5 MB.
0.4.0 went from 37, 8 and 1.4 MB to 41, 8 and 4.1 MB. Every namespace was let go, and the store leaves no mount.

## Not tried

Containers' records across an upgrade, real systemd units and pods, discovery, forced reuse of process ids, a store on a stalled disk, and more than four hosts.
