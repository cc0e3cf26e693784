# A queue delays a host's crash by twice its depth

A model found it, as an independent tester of release 0.3.0. It is open. Behind a queue of 0.98 s the error came after 3.30 s, and now comes after 2.78 s.

**Cause.** The dead host's last packet leaves the queue after one depth, and only then does its silence show. The
answers to the questions about it need the depth again.

**What was cured.** The judge also waited for answers to questions that were asked 1 s into the silence, so as to outlast a partition. Behind
a standing queue the first questions are already that late.

**Why the rest stays.** Behind a queue of 1 s, a partition of 1 s is seen to end only after 2 s, and must cost no connection. So the script's 2 s cannot be had.
There are two ways to count the depth only once, and neither is safe.

- Another host's verdict could stand in for the judge's own. But if only the agents' network is cut and the suspect's agent is down, the judge's VMs
  may be the only ones that can hear that host, and only by asking.
- A host behind a queue could ask about every host all the time. At 64 hosts that adds 2,500 pings a second to a link that is already full.

`tests/fleet/lookalikes_test.cpp` plays both runs, and the same packets reach the partner's host in each.

**What we built.** [A patch](../alternatives/remaining-faults/README.md) dates the silence from when the last packet entered the queue, and waits for no answers.
Behind a queue of 1.0 s, the error then came after 1.88 to 1.93 s in three runs. But a cut of 0.9 s reset the connection in three runs of three, and in none of three without the patch.
So the script passes only at the price of healthy connections. The first packet after a cut of 1 s leaves that queue 2 s after the cut began, whatever any agent asks.

**Test.** `tests/bugs/crashes/queue_delays_host_crash_twice.py` shows it. `SecondFault.AHostsCrashBehindAStandingQueueTakesOneRoundTripMore` holds what was gained.
