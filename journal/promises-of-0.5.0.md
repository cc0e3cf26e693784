# The promises of 0.5.0

Every run below used commit `6f0b4766` and a seed of its own. None is left out.
**No byte was wrong in 132 GB. The promise of an error in 2 s was broken in four runs,** behind a second fault in each case that we read. One run by CRIU also had a reset and four long waits.

## The promises

| Promise | Source | Evidence | Verdict |
|---|---|---|---|
| Every byte arrives once and in order | The brief, Guarantees | All runs | Held |
| A connection goes on intact or gives an error | The same | No false end of file in any run | Held |
| A crash gives an error within 2 s | The same | With no second fault (H, I), 0.20 to 0.24 s for a VM and 1.35 to 1.66 s for a host | Held |
| | | With second faults, late in A, C, F and G | **Broken** |
| A dead host's connections are reset after 1.2 to 1.6 s | The fleet | 1.35 to 1.46 s in I, and up to 1.66 s in H | Held on quiet cores |
| No call hangs for ever | The brief | No run found one. G had four waits of over 5 s | Held, though G broke the judge's rule |
| A migration, pause, spent budget or absent agent costs no connection | Guarantees | All runs but G | Held, but **broken once by CRIU** |
| A cut of under 1 s costs no connection, and one of over 1.4 s gives errors | The fleet | H, I: cuts of 0.6 and 2.5 s | Held |
| Rings outlast a restart of the agent | Monitoring | I: as many ends were on rings after it as before | Held |
| Connections return to rings | How it works | Rings carried 98% or more of the bulk bytes due to them in A, B, C and G, and 71% in F | Held, but for one connection in F |
| Shared memory stays within its budget, and nothing leaks | The lab's rules | A, B, C, F, G | Held |
| Programs see TCP's results and errors | The brief, Guarantees | Only what D, E, H and I exercise. There was no control on TCP | Partly checked |
| No VM can read, crash, stall or starve another | Guarantees | | Not checked |
| No program is slower, and the README's gains | Guarantees, README | | Not checked |
| Upgrades and uninstalls drop no connection | Installing | | Not checked |
| The backstop, container engines, Kubernetes and QEMU work as described | Their pages | | Not checked |

## The runs

A had 8 cores to itself. B, D, F and H ran at once on 8 cores, at a load average of 66. C had 12 cores, which E and G then shared, and I had them alone.
The commands are those of [the soaks](#the-manuals-account-of-the-soaks) and [the dense host](soaking-a-dense-host.md). F and G are `lab chaos --criu --hosts 2 --vms 4 --larkspur-connections 0`, and G has `--migration-rate 150`.

| Run | Seed | Seconds | GB | Migrations | Errors that the judge found late | Waits of over 2 s, excused or not | Other rules broken |
|---|---|---|---|---|---|---|---|
| A: dense | 90121 | 120 | 24.3 | 1,067 | 87 of 279, up to 4.5 s | 90, up to 12.4 s | None |
| B: first soak | 90122 | 104 | 38.7 | 954 | None of 326 | 6, up to 6.0 s | None |
| C: first soak | 90125 | 150 | 51.2 | 1,498 | 1 of 409, at 2.08 s | 8, up to 10.8 s | None |
| D: second soak | 90123 | 104 | 3.9 | 72 | None | | None |
| E: second soak | 90126 | 150 | 8.2 | 166 | None | | None |
| F: CRIU | 90124 | 60 | 1.0 | 300 | 4 of 120, up to 3.2 s | 27, up to 8.3 s | One bulk connection stayed on TCP |
| G: CRIU | 90127 | 100 | 3.8 | 245 | 11 of 370, up to 2.6 s | 44, up to 10.4 s | One reset, and four waits |

In D and E a quarter and a third of the finished ends read from rings, but rings carried only 1% of the bytes.

### A separate recorder

H and I share only the lab with those, and their scripts are not kept. Each ran for about 20 s on 4 hosts and on 12, with two VMs a host.
Python clients compared every echoed byte of SHAKE-128 streams, on 28 and 96 connections. Two `redis-cli` counted by `INCR`.
The faults came one at a time: four migrations, an agent's kill, a pause of 2.2 s, a cut of 0.6 s, a VM's crash, the crash of one host or of three, and a cut of 2.5 s.
In I an agent also got `SIGTERM`, and was started again after 3 s. On H's 4 hosts one got it last, and stayed away.

The streams carried 4.8 GB with no wrong byte, and 58,979 counts had no gap or repeat. Each error was `ECONNRESET`, on a connection to a dead VM or across the long cut.
In I, three of 12 hosts died within about 10 ms, and their 13 callers had errors after 1.35 to 1.46 s. In H the three crashes were spread over 1.3 s.
**Three deaths probably do not reach the fleet's [rationing](overload-of-the-fleet.md),** whose turns begin at over eight doubts. So that is not checked.

One stream in I made no progress in the 2.6 s between its peer's pause and its own crash. By TCP's doubling, its retry would have fallen in the short cut.

## What broke

The verdict shows three cases of each broken rule, and we read those.

- **A.** All 83 partners of one host's crash got their errors after 3.6 s or more, with a median of 4.0 s. Their own agent was killed 1.1 s after the crash, and the lab saw it back at 1.54 s.
  So the errors came over 2 s after the restart's end, which is more than the manual allows. The other two hosts' crashes had medians of 1.6 and 1.4 s.
  [An earlier run](soaking-a-dense-host.md#a-restart-during-a-hosts-crash) met the same pair of faults. We did not trace the delay.
- **C.** The partner began a migration 1.69 s after its peer's host had crashed, and got its error as that ended.
- **Late errors in F and G.** The partners moved without a rest, [as before](chaos-by-criu.md#controls). In G that followed a pause of their agent, so it also happens at 150 moves a minute.
- **G's reset.** The connection was never accepted, and its listener was dumped during loss and a slow queue. That matches CRIU's [loss of half-open connections](chaos-by-criu.md#controls).
- **G's waits.** The three that we read took 5.9, 6.0 and 7.5 s. The first two connections then finished, and the third's peer died with its host.
  Each began at a move, and a kernel held unacknowledged bytes and waited for its retry. A restored socket's long timeout is the likely cause, but there was no control on TCP.

`criu restore` also failed five times in F and twice in G. The judge excused those, and we did not check why. Two said that CRIU could not set its own `RLIMIT_NOFILE`.

## The manual's account of the soaks

The results are of 0.5.0. The list of what is unchecked still holds.

Two *soaks* cause faults under load, while their programs record what they send and receive. A checker then judges the record against each promise.

    sudo nearwire lab chaos --seed N --seconds 480 --hosts 4 --vms 40 --programs 1 --calls 2 --budget-mib 256 \
        --larkspur-connections 12000 --larkspur-rate 300 --go-stream build/tests/bin/chaos-stream-go

Each minute of the first soak brings 600 migrations and 30 VM crashes. Other faults kill or freeze agents, crash hosts,
cut or congest links, step clocks, stall disks and tighten programs' limits. Half of its programs set no keepalive, and one in six forks, lends and passes its sockets.
`man nearwire-lab` defines its rules.

    sudo PYTHONPATH=tests/support /usr/bin/python3 tests/chaos/soak_hands.py FOLDER --seed N --seconds 240 --pairs 24

The second soak's programs fork, execute other programs, pass their sockets and die on unread bytes, while VMs migrate
and crash and agents are killed. Half of its sockets have no keepalive. With `--late`, each connection is on rings when it first changes hands.
`tests/chaos/test_mortals.py` adds programs that are killed at any instruction, and `MORTALS_SECONDS` makes it a soak too.

At commit `6f0b4766`, the first soak ran twice at that size, for 104 and 150 s, on 8 shared cores and on 12. It checked 90 GB through 2,452 migrations and 127 VM crashes.
It kept every rule but for one error, which came after 2.08 s to a partner that was migrating. Of 735 partners of a crash, 14 waited over 2 s with a second fault, for 10.8 s at most.
The second soak ran for the same times. It checked 12 GB at 8,124 ends and found no breach. Over a quarter of those ends read from rings, which carried 1% of the bytes.

With two hosts of 110 VMs and 50,000 connections on 8 cores, a run of 120 s found no wrong byte, false EOF, needless reset or leak in 24 GB. **87 of its 279 errors were late, and took up to 4.5 s.**
Nearly all were for one host's crash, just after which the partners' agent was killed.
Two runs with `--criu` had no wrong byte, but 15 late errors, four waits of over 5 s and one needless reset, of a connection that was never accepted.
[The journal](promises-of-0.5.0.md) has each promise and its evidence.

The soaks leave these things unchecked:

- The lab's VMs share a kernel, so isolation from another VM's root is tested only through the agent's interface.
- The first soak judges the shop's bytes and unanswered requests, but not its errors or their delay.
- It excuses a reset behind a partition or a silent queue of 1 s, although plain TCP would keep that connection.
- It accepts an end of file from a program that was killed on unread bytes. The second soak judges that.
- Their full and stalled disks do not reach the agent's live state in `/run`.
- The library's only sanitizer is UBSan, except in its ring code.
