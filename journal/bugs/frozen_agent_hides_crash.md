# A frozen agent hides its VM's crash

A model found it, as an independent tester of release 0.2.0. It is open.

**Cause.** The supervisor is frozen too, so nothing on the host sees the VM's process end.

**Why it stays.** From any other host, a crashed VM and a paused one are the same silence behind a kernel that answers pings,
and a pause of any length must cost no connection. A watcher outside the agent's cgroup would be one more part that can be
frozen.

`tests/fleet/lookalikes_test.cpp` plays both runs, and the same packets reach the partner's host in each.

**Test.** `tests/bugs/crashes/frozen_agent_hides_crash.py` shows it, and is marked as open.
