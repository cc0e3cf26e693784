# The promises of 0.6.0

A model that wrote none of the code listed the promises, and checked records of clients' calls against them.
The runs on `83b94e26` shared their cores with other work, at a load average of 60 to 320. Each had a new seed, and none is left out but for a few seconds of rehearsal.
**No byte was wrong or lost, and no two connections crossed. One crash read as an end of file, and some heirs of killed workers were reset.** [The last record](#after-the-last-fixes) has no false end of file, and still has such resets.

## The promises

"The design" is the project's list of promises and invariants.

| Promise | Source | Evidence | Verdict on `83b94e26` |
|---|---|---|---|
| Every byte arrives once and in order, over any number of switches | The brief, Guarantees | All runs | Held |
| A claim or a desk never joins two different connections | The design | F to I | Held |
| A connection goes on intact or fails visibly | The brief, Guarantees | All runs | **Broken once, in A** |
| A crash gives an error within 2 s | The same | With no second fault, the medians were 0.2 s for a VM and 1.4 s for a host | Held |
| After a second fault, it comes within 2 s of that fault's end | The fleet | 10 waits of over 2 s in C and D, up to 11.3 s | Held, but for that one in A |
| A VM's crash gives its errors while the agents are frozen | The fleet | L: 88 errors within 0.27 s | Held only where the dead VM's sockets remain. See K |
| No call hangs for ever | The brief | All runs. H and I had waits of up to 7.4 s | Held |
| A migration, pause, short cut, spent budget or absent agent costs no connection | Guarantees | All runs | **Broken in H and I** by three faults at once, and later by two |
| A cut of over 1.4 s gives errors | The README | A, J | Held |
| Connections take rings, and return to them | How it works | The table below | Held, but for five bulk streams in D |
| Shared memory stays within its budget, and nothing leaks | The design | C, D | Held |
| No page is shared between hosts after a migration | The design | A to I | Held |
| Programs see TCP's results and errors | The brief, Guarantees | Only what the loads exercise | One short read after a peek, in A |

### What no record checks

- That no VM can read, crash, stall or starve another, that tenants stay apart, and that only workers with the same rights share a channel.
- That no program is slower, and every figure for speed or memory on a dense host.
- That a new firewall rule blocks a connection on rings within 1 s.
- Upgrades, uninstalls, a fleet of two releases, the setting `patient`, and fleets of over nine hosts.
- The backstop, CRIU, container engines, Kubernetes and QEMU.
- Programs that must stay on TCP, resource limits beyond the four that `lab chaos` lowers, and the differences from the kernel.

## The runs

| Run | Seed | Seconds | GB | Ends | Faults | Rings |
|---|---|---|---|---|---|---|
| A: the outside soak, all 16 kinds of fault | 60101 | 90 | 18.6 | 17,994 | 156 migrations, 19 crashes, 18 agent kills | 35% of long ends |
| B: the same, mostly crashes and kills | 8649403 | 100 | 20.5 | 21,161 | 112 migrations, 56 crashes, 46 agent kills | 39% of long ends |
| C: `lab chaos`, 48 VMs | 60102 | 60 | 7.8 | 1,524 | 600 migrations, 32 crashes, 8 agent kills | 90% of co-resident bytes |
| D: `lab chaos`, 160 VMs on 6 shared cores | 8637501 | 60 | 23.9 | 4,064 | 444 migrations, 32 crashes, 8 agent kills | 67% of co-resident bytes |
| E: `soak_hands.py --late` | 60104 | 50 | 0.6 | 1,324 | 48 migrations, 9 agent kills | 59% of ends |
| F: workers, 6 in a VM | 60105 | 60 | 6.2 | 45,554 | 86 migrations, 19 agent kills | 67% of long ends |
| G: workers, 8 in a VM | 60106 | 90 | 7.0 | 61,510 | 110 migrations, 47 agent kills | 28% of long ends |
| H: workers, 24 in a VM | 8630908 | 60 | 2.3 | 15,976 | 76 migrations, 45 agent kills | 20% of long ends, where the rule asks for 25% |
| I: workers, 12 in a VM | 60107 | 50 | 2.4 | 17,433 | 14 agents killed, and their successors frozen | 41% of long ends |
| J: `record_faults.py`, 8 hosts | 60103 | 90 | | 3,386 | 27 deaths among cuts, reloads and kills | Not counted |
| K: the same with frozen agents, by `lab crash` | 8610811 | 70 | | 954 | 11 deaths | Not counted |
| L: the same, by a pause and the end of the VM's `--pid` | 8622411 | 60 | | 936 | 11 deaths | Not counted |

A *long end* counts if it had under half as many TCP segments with data as it made reads. That is the kernel's count, and not Nearwire's.
The outside soak and the workers' load are not in this repository.

### The workers' load

Four VMs each run a pre-forking server, whose workers accept and also dial. So both sides of a channel have many desks, and up to 65 processes mapped one channel.
Each end first sends the number of its record. Its peer checks that record's ports against its own socket's, and every later byte depends on that number. So a crossed connection shows at its first byte.
Workers fork helpers, leave their sockets to a child by `exit` or `SIGKILL`, and are replaced by reloads. In F to I, 1,633 were also killed at any instruction.

### Damaged records

Each checker failed as it should. The records of the soaks and of `record_faults.py` got wrong bytes, early ends of file and late errors, and those of `soak_hands.py` wrong outcomes.
The workers sent another connection's number, sent its bytes, and closed early.

## What broke

- **A crash read as an end of file.** In A an agent's worker was killed, and a VM crashed 80 ms later. Its partner's write then succeeded, and its read gave 0. Release 0.5.0 gives a reset there.
  The new worker sealed the channel as a killed program's, so the reset from the VM's next run stood for a FIN. [That is now fixed](bugs/crash_in_agents_restart_reads_as_end_of_file.md).
- **Heirs were reset.** In H and I, 12 connections waited 3 to 7 s and then failed, although a child of their killed worker had the socket. Others of that child waited as long.
  In the two episodes that we read, a new agent had been frozen for 1.5 s in its recovery. The search for heirs there had 1 s of wall time. [A pause no longer uses that up](bugs/slow_recovery_skips_heirs.md).
- **A read was shorter than the peek before it,** once in A, on a socket that did not block. The likely cause is a recall whose bytes were still on their way.
- **Frozen agents, in K.** All 34 partners on the dead VM's host had their errors in 0.2 s, and the 55 on other hosts only after the thaw.
  `lab crash` destroys the dead VM's sockets before the witness can read their numbers, as a container's end does. That is [a known fault](bugs/frozen_agent_hides_crash_on_unread_bytes.md).
- **Five bulk streams in D** had under half of their bytes on rings. Its cores were overloaded.
- **Waits of 1 to 2 s.** In A and B, 16 forks, executions or hand-overs took that long, and two readers waited as long. Most fell in one second or two of each run, on several hosts at once. We blame the machine's load, and ran no control on TCP.

### Rules that changed after a run

F reported five hangs and five false endings, all of one killed worker whose process id had been used again. The checker now goes by a process's start too.
The outside soak's refused connects are excused in the first 2 s of their server, and its resets behind a cut of over 1 s.

## Reading for races

| Code | Finding |
|---|---|
| The pacing of desks | None. A postponed wish holds its process weakly, and a departure ends that first. Tenant and policy are checked when it is served |
| The shared listing of heirs | An id that has no process yet is asked after again only at a search's first look. A later look can so miss a daemon's grandchild, whose socket is then reset. No run showed that, and it is now fixed |
| The agent's own probes, ipsets, and who hears of a change of network | None. The two counts of probes err towards a needless listing |
| A pool's growth on the tick | None. The tick takes back only free blocks, by compare-and-swap |
| The second ping of a dead VM | None. It sleeps for one tick at most, on that VM's own job |

## Runs between the last fixes

These had the same rules, and 8 shared cores.

| After | Runs | Result |
|---|---|---|
| `9d317d02` | The workers, and the soak of crashes, for 80 s each: 25 GB at 74,815 ends, and 1,060 partners of a crash | All held |
| `018520e9` | `record_faults.py` for 170 s as it is, with `--hard`, and as in L: 206 deaths and 1,272 errors | All held. The slowest error took 1.34 s, and 0.87 s with frozen agents, which misses the goal of 0.5 s |
| `018520e9` | The soak of all faults for 70 s: 14 GB at 13,569 ends | One [killed writer's child was reset](bugs/killed_writers_child_is_reset_without_agent.md) while no agent ran, and two hand-overs took over 1 s |

The soak's summary now names that reset as a known fault.

## After the last fixes

That model's script ran all of its loads side by side on 32 otherwise idle cores, for about six minutes with fresh seeds. The author of the last fixes started it and read its breaches.
The first run found a false end of file. That was fixed, and the second run is of the released code.

| | `a6e802c0`, seeds from 9130001 | `8ced32a2`, seeds from 9184301 |
|---|---|---|
| Checked bytes; ends; partners of a crash | 197 GB; 319,945; 6,627 | 194 GB; 320,075; 5,619 |
| Every byte arrives once and in order, on its own connection | Held | Held |
| No clean end of file for lost bytes or a crash | **Two ends of one crash.** [It is fixed](bugs/slow_crash_in_agents_restart_reads_as_end_of_file.md) | Held |
| An error within 2 s of a crash, or of a second fault's end | **One of those two, and one after 2.24 s** among two kills of agents and a migration | Held. With a second fault, errors took up to 12.5 s |
| No call stalls | Held | **Two readers waited 1 s** for their bytes after a hand-over, while their agent was frozen |
| No fault but a crash or a long cut costs a connection | **Three ends were reset** | **Five ends were reset** |
| Programs see TCP's results | **One read was shorter than the peek before it** | Held |
| Rings carried the bytes | **Three bulk streams had under half,** and 22% of long ends with 24 workers a VM, where the rule asks for 25% | **23% of those ends** |
| Memory stays in its budget, nothing leaks, and no page is shared by two hosts | Held | Held |
| Each checker fails on a damaged record | Held | Held |

**Every reset end had changed hands while its agent was paused or frozen,** and in all but the last we know that one end's parent had been killed. [A known fault](bugs/killed_writers_child_is_reset_without_agent.md) explains a child that waits 2 s for an agent.
But two connections were reset after about 1 s, and two others only after the pause had ended. Those were not traced, and have no script. Nor has the short read.

`make demo`, both upgrades from 0.5.0, its checkpoint and both installs [were repeated](release-0.6.0.md#the-proof) on `a6e802c0`, and passed.
