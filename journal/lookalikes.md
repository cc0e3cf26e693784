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

## Reference: late errors

These are the present rules in full. The manual has the common cases.

No protocol can report a crash in time while the evidence is that of a living peer. That is the one limit of the promise, and these are its cases.
Each is a second fault, which holds up the errors that [the dead VM's host](asking-before-a-reset.md#reference-crash-detection) cannot give. They are due within 2 s of its end. A busy host of 110 VMs [misses that](promises-of-0.5.0.md#the-manuals-account-of-the-soaks): its errors have come about 2.5 s after its agent's restart. In the first two, nothing is there that could act.

| Second fault | Why it cannot be helped |
|---|---|
| The partner's agent is restarting, cut off or frozen | Nothing else there can take the news or reset a socket. After an absence of over 0.7 s it counts a host's silence anew, unless another host has counted meanwhile, since two short cuts must not add up |
| The partner is between two hosts, or holds that socket's lock, as a `send` from a slow page does | No agent can reset its socket. A host that reaches no other cannot tell whether its departed VMs have left, and gives them no error for a silent host. If the partner arrives from a host that is in doubt, the 1.4 s begin then, since it may only now have crossed a partition |

In the rest, the partner's host sees just what it would see if the peer were alive, so an error in time would also reset healthy connections.
`tests/fleet/lookalikes_test.cpp` plays both sides of most rows, and checks that the same packets arrive.

| Second fault | What looks the same |
|---|---|
| The agent of the dead VM's host is restarting, cut off, or frozen together with its supervisor. A VM in a migration belongs to both hosts | A paused VM. If its host is then cut off, the 1.4 s begin at the cut |
| A host reboots within 1.4 s, and its agent has not yet reached the others | A stopped agent with paused VMs |
| The partner is paused, and the dead VM was migrating, or was heard well after its host or its death. The error comes about 1.3 s after the pause | A VM that lives on a host which has not announced it. Only the partner can ask it |
| The partner is paused, and the dead VM had a carrier. The error comes about 1.3 s after the pause, or 3 minutes after the death | A clean exit, whose last bytes or FIN wait for the partner |
| The partner has departed, and has no carrier, or the dead VM sent something after its death. Or it has the default tenant, and the dead VM has left bytes, or its host cannot name the connection. The error comes after `vm arrive` | A blackout, while the dead VM's kernel still has bytes to deliver. It waits even if the dead VM's host could rule that out |
| A migrating VM dies while some other host shows signs of life, and neither that host nor its VMs answer the partner's host. That lasts 10 s at most | A VM that has gone there, and waits behind a queue with the news of it |
| A queue delays the news, or still holds the dead host's last packets. A VM's crash comes later by the queue's depth. A host's takes 0.9 s more than twice the depth, and so does a VM's if its link stays up with bytes to deliver. If anything has come from the address since, any host's queue counts | A partition of 1 s. Its start shows after one depth, and the questions about it take another |
| The partner's host hears other hosts or their VMs, and no host answers it. In a fleet of three, one crash and a bystander's cut agent do that. It lasts 10 s at most | A queue, or a cut of its own agent while the peer is paused. Another host's verdict cannot stand in, since only the partner may be able to hear the VM |
| In a fleet of two, a host dies just as a VM arrives from it, through a queue or with no news of its departure. It lasts 10 s at most | A queue that is full of that VM's old packets |
| An address of a dead host's VM answers from elsewhere, and no agent within reach knows of that | That VM itself, on a host whose agent is cut off and whose other VMs are paused |
| The partner has the default tenant, and a next owner that draws no reset has taken the address before the dead host's verdict. The error comes 1.1 s after that | An unrelated peer in a short partition |
| A VM that was delivering its last bytes leaves the network after its agent has restarted, or only its own host can reach it. The error comes 3 minutes after the death at most | A reader that is cut off |
| In a large fleet, the partner's host loses every home of the peer's address within 0.5 s of its first connection there. The error comes once it reaches one | A paused machine outside Nearwire |
| An agent has lost `/run/nearwire/live`, and reaches no host that knows the dead VM | A paused machine outside Nearwire |
