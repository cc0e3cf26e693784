# Chaos by CRIU

[An earlier run](rousing-unnoticed.md) of `lab chaos --criu` left failed dumps, a failed restore, hangs and resets. All came again at once, on 2 hosts of 4 VMs with no shop, on a busy machine.

| Failure | Cause | Cure |
|---|---|---|
| A dump says `recv failed (401, want 386)` | CRIU asks for 387 bytes, and only a peek at the send queue can return more than was asked. That gives the whole first segment, even if a part is acknowledged, as our own hand-back allows for | The lab dumps again, since TCP's next timeout trims the segment |
| A restore finds an id taken | The lab's VMs share the machine's ids, and its 32,768 went round often | Chaos runs in a PID namespace of its own. Elsewhere the lab waits 30 s for the id |
| Hangs and refused connects after that | The VM ran on without the program, and CRIU's rules went on dropping its packets | A VM that cannot be restored crashes |

To hold the ids with placeholder processes would leave CRIU's own start as a window, so we did not build that.

| Seed | Moves a minute | Build | Broken rules |
|---|---|---|---|
| 1 | 600 | Before | 2 hangs, 5 needless resets, 315 other failures |
| 1 | 600 | With those cures | One error came after 3.08 s |
| 2 | 150 | The same | None |
| 3 | 150 | The same | Three false ends of file, from [a reset during a dump](bugs/reset_in_dump_is_restored_as_eof.md) |
| 3 | 150 | With the agent's fix for that | One reset of a connection that was never accepted |
| 4 | 150 | The same | One such reset, and one false end of file, which led to the guest's fix |
| 4 | 150 | With both fixes | One such reset |

In each of those resets a slow queue held up the handshake while the listener was dumped. CRIU does not save a half-open connection, as [the controls](#controls) show.

150 moves a minute is the default for each VM. At 600, eight VMs move without a rest: the late partner made 14 moves in a row, 1 to 4 ms apart. The judge excuses only those of over 600 ms, and five took a little less. We left the judge as it is.

## Controls

A server with `TCP_DEFER_ACCEPT` keeps an idle client's connection half open. We moved it, and the client then sent a byte.

| Move | Plain TCP, with no agents | Nearwire |
|---|---|---|
| The lab's own | Echoed | Echoed |
| By CRIU | Reset | Reset |

So that reset is CRIU's. Each CRIU cell is one move. Later moves of the restored server kept their connections either way, probably because CRIU does not restore that option.

Two more runs of 60 s, and a control, were made on the code of 0.5.0.

| Seed | Moves a minute | Agents | Errors for a crash that were late or missing | Other broken rules |
|---|---|---|---|---|
| 3 | 150 | Yes | None of 133 | None |
| 1 | 600 | Yes | 4 of 105. The three that we read came after 2.2 to 3.0 s | None |
| 1 | 600 | No | 35. The slowest that came took 12.5 s | Four hangs, one of 103 s |

Those three had the same dead peer, whose next life also kept moving. One partner made 8 moves while it waited, with 19 ms between them in all. The other made 10, with 0.73 s.
A VM must ask for 0.1 s before a reset, or draw one from the next owner, and it can do neither between two hosts. So this is the manual's second fault, and each move is just too short for the judge to excuse.
To reset on arrival without asking would trust a death's date alone, which [has cost healthy connections](evidence-for-a-reset.md). We changed nothing.

## 200 moves again

`tests/containers/many_moves.py` ran again on the code of 0.5.0, beside several chaos runs on the same six cores. No byte was wrong, and no connection was reset.

| Server | Moves | Workers killed | Meetings back on rings | Time to rings in ms: median, most | The same after TCP's last retry |
|---|---|---|---|---|---|
| Redis | 50 | 26 | 25 of 25 | 225, 1,484 | 125, 500 |
| nginx | 50 | 28 | 25 of 25 | 244, 1,460 | 107, 334 |
| Go | 50 | 22 | 25 of 25 | 107, 1,335 | 98, 354 |
| JVM | 50 | 28 | 25 of 25 | 300, 2,847 | 122, 337 |

The JVM's row is its second run. We rebuilt the library during the first, and its next checkpoint was rightly refused.

## Pre-dumps

Two pre-dumps of each end, made on rings, and then an incremental dump and a restore, kept every byte and returned to rings. That ran on Debian's 6.1, since our test machine's kernel cannot track dirty pages.

## The cost of a move

We traced one move of Redis by podman, and cut nothing. The machine was too busy to time it: the same move without Nearwire took 1.9 to 2.7 s.

| Part | Finding |
|---|---|
| `membarrier` | 31 ms passed where CRIU registers the process again, as in [the earlier trace](moving-by-criu.md#results). A registration cannot be undone before the dump, so for a threaded program this alone is the goal of 30 ms |
| The library and loader in the images | The archive grew from 3.0 to 8.7 MB. That is in a build with debugging information. Stripped as in the package, the library has 0.6 MB and not 2.6 |
| `runc state` | 13 ms |
| The departure | Under 5 ms for each of its two requests |

So about 54 of [the 69 ms](moving-by-criu.md#results) are accounted for. Without `runc state` it would be 56, and a program that has registered for `membarrier` cannot get under 31.
