# Joining a fleet left a ghost host

A model found it, as an independent tester of release 0.3.0. Running hosts were joined in a fleet by a reload. The fleet
then had a host that did not exist, whose pings hid a queue, so that a living host was judged silent.

**Cause.** The stored records named the host by its former endpoint, which is all zeros without a fleet, and were passed
on like that.

**Fix.** Such records get the present endpoint as they are loaded.

**Test.** `tests/bugs/agent/joining_a_fleet_leaves_ghost_host.py` shows it.
