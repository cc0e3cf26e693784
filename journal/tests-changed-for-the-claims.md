# The tests that changed for the claims

These are the older tests that were changed or deleted after `4d75d4ef`, as tickets, claims, desks, following and the new planner came.
Each verdict is by somebody who did not make the change, from reading its diff. The last three rows are the exception.
Tests that only gained cases or assertions are left out. So are mere renamings, and the scripts whose `Harm` became `lookalike`.

| Test | Commit | What changed, and why | Weaker? |
|---|---|---|---|
| `migration/test_reunion.py` | `a81d9cd3` | An idle connection returns to rings at its next use. All 100 must be back once used, after each of two reunions | **Yes, by design.** No return is unprompted |
| `new_hosts_firewall_drops_the_answer` | `a81d9cd3` | The idle connection has no slot before its request | **Yes.** The request goes by TCP, so no ring request meets a firewall that never saw the connection. An old socket cannot claim before it has used TCP |
| `probe_interrupts_hand_back` | `a81d9cd3` | A changed rule causes the probe that the offer used to | No |
| Two cases of `agent_networks` and `agent_memory` | `a81d9cd3` | They test offers, so their labs have no tickets | No, but nothing tests those properties for claimed channels |
| `isolation` and its rogues | `a81d9cd3`, `4f820ea3` | The rogues offer as before, and a new one spoils claimed channels | No |
| `bugs/run.py`, `rig/box.py`, `container_host.py` | `090995fb`, `dfcbfb56`, `a81d9cd3` | Every script runs with tickets, as on a host with the package | **In reach.** The scripts meet offers only where a socket falls back to them. A failure to attach the programs goes unnoticed |
| `rig/pair.py` | `b0677200` | The witness looks for ring bytes at once, since a killed agent has not counted the last joins | No |
| `bare_backup.py`, `backup_outruns_its_original` | `090995fb` | They talk before they wait for a slot | No. A slot with no byte on TCP after a dump no longer exists |
| `earlier_checkpoint_skips_ring_bytes`, `second_restore_skips_ring_bytes` | `8e0a6d97` | The sender resumes before the wait for rings, and 20 more lines follow | Not in their verdicts. **They no longer reach their first trigger**, for the same reason |
| `StoppedWrite.LeavesAResetToAChildForkedEarlier` | `0aea4877` | The reader waits for the writer's first step, so that a second is certain | No |
| `guest/payoff_test.cpp`, `prospects_test.cpp` (15 cases) | `73327ef6` | Deleted with the levels and paces | **Yes.** Their successors, the two lessons in `offers.cpp`, have no unit test. Nothing bounds the loss at a hundredth any more |
| `guest/test_many_peers.py`, the quiet connection | `600d48b4` | Deleted with the reason `too_quiet` | Gone with its subject |
| `agent/crowd_test.cpp` | `600d48b4` | No session is urgent any more, so each must be heard at once | No |
| `guest/state_test.cpp` | `3d975e24` | A claim may take a slot too, and a forked child reaches no ring without an offer or a claim | No |
| `guest/test_offers.py`, short connections | `600d48b4`, `dd44afb3` | It wanted 3 pairings at most among 200 connections of 10 requests. It now wants rings for those of 30 | **Yes, by design.** The bound is now in `test_birth.py`: under 80 of 600 |
| `guest/test_birth.py`, `ticket_cases.py` | `dd44afb3` | Diallers sign before they connect. Blocking connections need 30 requests and not 10 | **In reach**, by design. The tickets' cases are as strict |
| `guest/test_birth.py`, the blocked connection | `409261ea` | It waits for retransmissions and asserts that no ring carries a byte | Stricter on bytes. **Nothing checks that `ss` says "blocked by the network"** for claims |
| `agent/recall_test.cpp`, `sealing_test.cpp` | `f138ad02` | A death is in its desk. The survivor must not be marked | No |
| `agent_memory`, the forked writers | `f138ad02` | They are not dumpable, so each keeps its own channel | No, but nothing there bounds a family's pool |
| `mailbox_hole_stalls_agent`, `refused_descriptors_fill_the_agent` | `f138ad02` | Their `Hello` names layout 7 | No |
| `model/claim.pml`, `test_claim.py` | `461b9645` | A dead worker keeps its cells. The planted bug is now to clear them | Stricter on unread bytes. **A dead worker's slots may leak**, by design |
| `scenarios/heirs_reset.py`, `heirs_reset_ends_outside_splice_cleanly` | `1f52649d` | The urgent byte is gone, so the child is stopped for 200 ms before its reset | No. The old build still fails it |
| `chaos/mortal_end.cpp`, `test_mortals.py` | `bb9794a1` | A conversation's number comes from its port. There are brief conversations, and drains among the faults | No. The judge is the same, and a failed `connect` is judged too |
| `child_meets_killed_peer_as_reset`, `killed_readers_ring_misses_its_child`, `three_deaths_take_ring_along` | `c6d12021`, `53ca72c3`, `f34b05dc` | They are fixed, and the first two have more cases | No. What is left of the first is the open `outsider_meets_killed_peer_as_reset` |
| Seven scripts in which a VM arrives, and `rig/hosts.py` | `0376c37a` | A VM with no tenant arrives with `--tenant ''`, as the manual says | No. The fixed script also wants rings and a warning. An arrival without the option no longer keeps its rings, by design |
| `traffic/test_view.py` | `0e1ae04c` | Two assertions went with the forecast's figures in `status` | Gone with their subject |
| `agent_operations`, to TCP and back | `17146405` | A channel with an unread byte is rightly kept, so the test is split in two | No. Empty rings must still be freed at once |
| `placement/planner_test.cpp` | `8975b53e` and later | The planner was replaced. Three cases went with their mechanisms, four were replaced, and sizes follow the new rule | **Yes.** Growth may be uneven by 0.2 and not 0.15, and shrinking has 60 plans and not 3. None guards bytes |
| `fleet_crashes`, partners on rings and on TCP | `a51ee366` | Two of six connections have unread bytes, which are soon recalled. Four are counted, and each of the two waits for its own rings | Not in its verdicts or its 2 s. The six need not be on rings at one moment |
| `fleet/test_large_fleet.py`, `crowd.cpp` | `76d80a34` and others | The stand-ins tell only what a home or follower would hear, and the first 128 VMs. It wants 128 to 1,200 records and not 40,000 | **In reach.** The stand-ins choose what the agent hears, so the upper bound tests little. The VM that crashes is among the 128, so no lookup precedes its error |
| `fleet/membership_test.cpp`, the simulation | `76d80a34` and others | Only under `FLEET_FOLLOWS`, a connection is 0.6 s old before a fault. News reaches only the VMs that have connections | No. `following_test.cpp` has the younger connections |
| `agent_operations`, the channel that no socket used | See below | Its lab has no tickets | No, but it tests only offers |
| `guest/test_offers.py` | See below | The client's patience covers brief connections, and a child that calls the agent late | The shares are the same |
| `guest/test_desks.py`, a desk for each thread, and `ticket_cases.py`, `names` | See below | They wait for the second desk, and for the reset | The assertions are the same |

## Ways to fail by chance

- With tickets, an end makes its offer only at a call after a drained agent has declined to introduce it. The client of the channel that no socket used made 100 quick exchanges and then slept,
  so on a busy machine no offer came. That happened once. The other three were found by reading.
- The 100 connections of 30 requests take about a second, so an agent that was a third of a second late would have failed their share. The client was patient only from a connection's 110th request on.
- A connection waits 50 ms for its thread's desk and then takes another, so its rings could come before that desk.

`test_birth.py` and `test_desks.py` still want exact counts of segments on TCP, which one retransmission would spoil. No run has shown that.
Counting bytes instead failed, because the guest adds the ring's bytes to those of `TCP_INFO`.
