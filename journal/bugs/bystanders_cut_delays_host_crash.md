# In a fleet of three, a bystander's cut agent delays the error for a host's crash

A model found it, as an independent tester. It is open, and the error comes after 11 s.

**Cause.** No host answers the partner's agent while it hears the bystander's VM, so it takes its own link for congested.

**Why it stays.** It sees just the same if its own agent is cut off and the dead host's VMs are only paused, which is to cost no
connection.

`tests/fleet/lookalikes_test.cpp` plays both runs, and the same packets reach the partner's host in each.

**Test.** `tests/bugs/crashes/bystanders_cut_delays_host_crash.py` shows it, and is marked as open.
