# A queue delays a host's crash by twice its depth

A model found it, as an independent tester of release 0.3.0. It is open, and no change was tried.

**Cause.** The dead host's last packet leaves the queue after one depth, and only then does its silence begin to count. The
answers to the pressing rounds need the depth again.

**Why it stays.** The 2 s that the script asks for cannot be had. Behind a queue of 1 s, a partition of 1 s is seen to end only
after 2 s, and must cost no connection. Counting the depth once would give about 2.3 s. It needs the pressing to begin before anything
is known to be missing, or another host's verdict to stand in for the judge's own, and both risk resets of living connections.

**Test.** `tests/bugs/fleet/queue_delays_host_crash_twice.py` shows it.
