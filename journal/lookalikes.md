# Late errors that must stay, and the simulation's last false resets

This follows [asking the peer's agent](asking-the-peers-agent.md). Its referee had gained two excuses for lateness, and one schedule of 64 hosts had a false reset.

## Showing that an error cannot come in time

The manual argued each late error in a sentence. `tests/fleet/lookalikes_test.cpp` now plays most of them twice, once with the peer dead and once alive. For 2 s the same
datagrams reach the partner's host, byte for byte, and the same senders reach its VMs. That holds for the questions that this protocol asks. We found no other that would help.

| Idea | Why not |
|---|---|
| Another VM, or the host, asks after a missing VM for a paused partner | Only the partner may be allowed to reach it |
| A death in transit does not wait for a host behind an inward queue | A VM that is announced late there would be reset |
| A bystander's VM answers for the partner's link, if the bystander's agent was cut off first | It trades an error after 11 s for a false reset with one fault more |

Both excuses are out of the referee, so those schedules now count as late. They are most of the late ones below. We had expected to need the excuses, but no fixed seed did.

## What was cured

| Schedule | Cause | Fix |
|---|---|---|
| 33001515 of 64 hosts, 820382 of 3 | A host behind a sudden queue had a new agent, whose first datagram could be a replay and so counted for nothing | It counts as any overheard packet does |
| 45013503 | The queue held only a departed VM's packets | They show that the link works |
| 42005025 with `--lives`, and three more | An idle connection to an unannounced next owner got 0.1 s to answer in any later sweep | It gets 1.1 s. Giving that to every socket failed an existing test, so one with bytes to send keeps 0.1 s |
| 42011689 with `--lives` | A standby's connections were taken for the old owner's, since they were there when its death was reported | Not if the standby came first |
| 42004009 with `--lives` | A presumed death hid the report of it, and with that the dead VM's last packets in a queue | The report replaces it |
| Most late errors of 3 hosts | Four challenges in a row were lost | One goes with each query, and two once the peer's agent has missed the socket |

The last entry held that only listening all the time could cure 33001515. That was a wrong guess: the judge had heard the host, and dropped the evidence.

## Results

Each count is of schedules. The runs of 64 hosts used a build with a cheaper tag on the datagrams and an inlined comparison of addresses, which gave the same results on 2,016 seeds.
One such schedule takes 0.6 to 1 s of a core.

| Code | Schedules | With a false reset | With only a late error or a missed death |
|---|---|---|---|
| Before, with both excuses | 60,000 of 3 hosts, from seed 41000000 | 1: 41023588 | 11 |
| | 20,000 of 3 hosts with `--lives`, from 42000000 | 6 | 42 |
| On the way | 200,000 of 3 hosts, from 45000000 | 4: 45013503 is cured, and 45045376, 45121628 and 45150968 are not | 36 |
| | 40,000 of 3 hosts with `--lives`, from 44000000 | 4: 44022290, 44024007, 44024235, 44038849 | 80 |
| | 30,000 of 8 hosts, from 47000000 | 0 | 4 |
| | 40,000 of 3 hosts, from 61000000 | 1: 61015070 | 15 |
| | 10,000 of 3 hosts with `--lives`, from 62000000 | 2: 62006499, 62006805 | 28 |
| | 4,250 of 64 hosts, in three runs that a change of the code ended | 0 | 1: 51000913 |
| All but [the last fix](bugs/exit_in_readers_blackout_loses_tail.md) | 6,500 of 64 hosts, from 59000000 and 63000000 | 0 | 0 |
| The last | 3,500 of 64 hosts, which go on from those | 0 | 0 |
| | 20,000 of 3 hosts, from 71000000 | 0 | 4: 71004265, 71010194, 71012012, 71017670 |
| | 10,000 of 3 hosts with `--lives`, from 72000000 | 1: 72005186 | 18 |

**The simulation is still not clean.** With three hosts about one schedule in 50,000 has a false reset, and with `--lives` one in 8,000. Those that we traced have a queue, loss or a cut
agent just before a partition, or a next owner that is not announced. In 41023588 a restarted agent has forgotten that it heard the host, and takes a witness's longer count.

CI keeps its fixed seeds. With fresh ones its 300 schedules with `--lives` would fail about every other run. The quick tests passed with 120 fresh seeds, and the slow ones were not sampled.
