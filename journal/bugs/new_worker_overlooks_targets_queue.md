# A new worker overlooked the queue that held a migrated VM's announcement

**Found by.** A model, which traced seed 44024235 of the fleet's simulation and then repeated it with real agents.

**How it showed.** A VM migrated to a host whose uplink had a queue of some seconds. The worker of its partner's host was replaced meanwhile, and reset the healthy connection
0.3 s after its start.

**Cause.** A missing VM is not given up while some host is behind a queue. It takes 0.6 s to see that, so a new agent assumed it of each host that it had not heard.
But the answers to its predecessor's pings were still coming out of the queue. That host then counted as heard, and not yet as behind.

**Fix.** A host counts as behind until it has answered something that this agent asked.

**Second cause.** After that fix had passed 20 runs, a whole run of the suite showed the reset again, now 3.7 s after the worker's start. That is one trip through the queue.
The host's first answer ended the wait. But the worker takes an announcement only once the two agents have a session, and the next repeat comes up to a second after that.

**Second fix.** The answer must be to something that was asked at least 0.6 s after both the agent's start and the session's.

**Wrong guess.** We first asked only for any answer, which the late ones are too.

**Cost.** After a worker's start, the error for a VM that died in a migration waits for one round trip with each host that has been probed, or for the verdict on it. Behind a queue it waits for two, and 0.6 s more.

**Tests.** `tests/bugs/migration/new_worker_overlooks_targets_queue.py`, which showed the bug in only some runs, and that seed in `tests/fleet/second_faults_test.cpp`, which always did.
`LateNews.OfAnArrivalBehindAQueueIsAwaitedByANewAgent` there forces the second cause.

## Fresh schedules

Each cell has the schedules of three hosts with a false reset, a late error and a missed death. The later code also has [the fix for a lost reset](arrival_at_new_host_misses_lost_reset.md), which cured 131007495.

| Schedules | Before | After |
|---|---|---|
| 30,000 from seed 132000000 | 0, 5, 0 | 0, 5, 0 |
| 20,000 with `--lives`, from 131000000 | 1, 39, 1 | 1, 39, 0 |
| 1,500 of eight hosts with `--lives`, from 133000000 | | 0, 3, 0 |

**The simulation is still not clean.** Of 16 seeds with a false reset from earlier entries, five still have one, and [62006499 is cured](arrived_partner_resets_unannounced_owner.md). All but 45150968 need `--lives`.

| Seeds | What happens |
|---|---|
| 131016022 | A standby's connections are older than the reported death, and their VM arrives on a host that is cut off from it. We made a late first question wait 1.1 s, which cured the seed. We did not keep that, since it adds a second to every error after an arrival or an agent's restart |
| 91016280 | A frozen agent dates a death after the next owner's start, and that owner is paused before it is announced. It was traced, and no cure was tried |
| 91016905 | A next owner is behind a queue, and the only VM that showed its host's life is failed over. It was traced, and no cure was tried |
| 44038849, 45150968 | A partition of over 2 s meets a queue or a cut agent. We only read these schedules |
| 95022093, a missed death | A next owner is never announced, and its host reboots before any verdict. So it counts as a machine outside Nearwire. It was traced, and no cure was tried |

The late errors that we read have a second fault, most often a queue, a paused partner or a next owner with a firewall. They were not traced.
