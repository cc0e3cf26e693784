# A record of clients' calls, before the fixes

Code 1e41e3e5, unchanged, on cores 3-6 of a busy machine (load 30 to 50). Linux 6.18 with no backstop. CRIU ran on Debian's kernel under emulation.

## Runs

| Tool | Seeds | Faults | Amount | Outcome | Log |
|---|---|---|---|---|---|
| `soak/`, an earlier tester's load and checker, unchanged | 100 | Planted | 8 s | The checker caught them | s100.log |
| | 101 | 27 migrations, 10 pauses, 37 agent kills, stops and reloads, 4 switches | 6.0 GB, 5,396 ends | 6 changes of hands took 1 to 3 s with no agent, as documented | s101.log |
| | 102 | 19 crashes, 9 stops, 22 migrations, 13 kills | 6.7 GB, 6,597 ends | No breach | s102.log |
| | 103 | 16 migrations, 8 kills | 3.9 GB, 3,968 ends, 6,451 changes of hands | No breach | s103.log |
| | 104 | 40 migrations, 13 VM and host crashes, 16 pauses, 14 cuts and losses, 49 agent faults | 8.4 GB, 8,058 ends | 5 crash errors took up to 2.12 s under a frozen agent (known) | s104.log |
| `family.py` and `family2.py`, mine: random forks, execs, passing, splice, half-closes, linger and deaths, over IPv4 and IPv6, each compared call by call with plain TCP | 1-8, 10-64, 100-154; 200-229 | Migrations, departures, drains, agent kills and reloads | 1,184 histories | 1 differed (4406), and is a find | fam1.log to fam4.log |
| `real/real.py`, mine: Redis with 48 `BGSAVE`s, nginx, Node's cluster, a JVM, Go 1.26 and forking asyncio, over IPv4 and IPv6, with every answer checked | 1, 2 | 125 migrations, departures, pauses and agent faults | 361,073 requests, 8.6 GB of answers | No wrong byte and no error | real1.log, real2.log |
| PostgreSQL over IPv6, in the second of those runs. My command was wrong in the first | 2 | 77 of those | 16,497 transactions | Each stored once, and the sums agree | real2.log |
| `g/cr.py`: a dump and restore of seven parents and children with unread ring bytes | | 1 restore | 7 connections | All bytes right. An eighth failed the dump, and is a find | criu3.log |

`family_criu.py` gave no verdict: under emulation my own time limit killed the migration.

## Verdicts

| Promise | Verdict |
|---|---|
| B1, B2, D1, D8, M1, M2 | No wrong byte, gap or false end of file in these runs. The known races below remain |
| D12, D14, D16 | Broken by `idle_childs_command_stalls_and_drops_dead_peers_bytes` |
| B3, F1 to F3 | Held, but for the frozen agent. Otherwise the timed errors took at most 0.34 s for a VM and 0.99 s for a host |
| B4 | Broken by `departure_swallows_threads_interruption` |
| B5, B7, B8, M7, M10, A2, A10, F7, F9, D11, D13, new 52 | Held |
| B6, L1, and the loader's wake-up when a timer is due | Broken by `go_solo_misses_shortened_timer` |
| New 21 | Broken by `close_beside_idle_child_fails_checkpoint` |
| New 22, as to unread bytes | Held |
| New 23 | Held for 12 kinds of wait in 6 states. Broken by `departure_restarts_terminals_timeout` |
| The rest, such as limits, isolation, containers, operators' commands, upgrades, QEMU VMs and the backstop | Not tested |

## Known bugs, one run each (logs in known/)

These still show: `alarm_in_pause_*`, `killed_splicer_*`, `exit_beside_writer_*`, `exec_beside_writer_*`, `urgent_byte_*`, `writers_step_*`, `linger_set_*`,
`lingering_close_*` and `rearm_near_descriptor_limit_*`. `one_shot_fires_twice_*` did not, which one run does not settle.
