# A partner that had just resumed gave up a VM in transit

**Found by.** A whole run of the suite on busy cores, in which [another bug's script](departed_partner_hears_nothing_of_death_in_transit.md) failed once.

**How it showed.** A paused VM's peer migrated and was not announced. About a second after the pause, their healthy connection was reset.

**Cause.** A kernel forgets its neighbours when it loses its carrier, and repeats a lost ARP request only after a second. The agent allowed 1.1 s for that, and began them too early in three cases.

- A link has its carrier before it passes packets. The kernel starts its queue and its bridge's port later, under the one lock on links, which is slow on a busy machine.
- The agent did not look at the link in its first 0.5 s of asking, so it missed a pause that ended then.
- If the agent stood still or waited for that lock for 1.1 s, or was replaced, it allowed no time at all.

The failed run's log was lost, and 360 more runs, six at a time on four cores, all passed. So a model found these cases by reading, and then forced each. We infer from the timing that the first was the one in that run.
The cache of links serves only replies to queries, and had no part in it.

**Fix.** A carrier counts once its link is running. The agent looks as soon as its first questions have gone unanswered. The third case [has its own entry](held_up_agent_resets_resumed_partner.md).

**Wrong guess.** We first began the 1.1 s at the first look for every peer that only its own silence condemns. In the simulation, that made errors late for a host's crash beside an agent's restart.

**Test.** `tests/bugs/migration/resumed_partner_resets_vm_in_transit.py`. A dormant link stands in for the slow lock.
