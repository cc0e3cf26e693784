# An agent that stood still resets a partner that has just resumed

A model found it by reading, as the third case of [this bug](resumed_partner_resets_vm_in_transit.md), and forced it.

**Cause.** An agent that has not seen the link come back allows no time for ARP's retry.

**Tried and undone.** For a VM that had vanished between two hosts, the 1.1 s began no earlier than the first look at the partner's link. The script passed.
But each migration of the partner is a first look by another agent, so the wait began again. `chaos` then failed seven runs of seven, with errors 2.0 to 2.7 s after a death in transit.
By reasoning, a wait after every standstill or restart would fail it now and then too, since `chaos` gives a restart no extra time.

**Fix.** The wait applies only to a VM that was last found with no link. A standstill no longer uses it up, and [the next worker inherits it](next_worker_resets_resumed_partner.md).

An agent that has seen nothing of the pause [has a fix of its own](unseen_pause_resets_resumed_partner.md).

**Test.** `tests/bugs/migration/held_up_agent_resets_resumed_partner.py`

**On an overloaded machine it still failed.** At a load of about 75 on 32 cores, the script failed 4 runs of 8 with release 0.5.0, and 3 of 8 with a later build. With that load gone it passed all 16.
None of those failures was caught with its logs. Busy loops on the script's two cores did not bring one on in 18 runs, but [a wait for the kernel's lock on links](held_links_reset_resumed_partner.md) gives that reset every time.

**It failed once more, 50 ms after the agent went on.** By reading, the standstill fell inside a listing. That had begun on time, so nothing was discounted. But it ended too late to count as the first look that found the link, so the wait ran from before the standstill.
The look now counts by when its listing began. `SweepPlanners.AStandstillInsideAListingLeavesAReturningLinkItsTime` fails without that.
