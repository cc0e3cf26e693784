# Traffic from a dead VM's address hides its host's crash

A model found it, by reading release 0.3.0. It is open.

**Cause.** A packet from any VM of a host is a sign of that host's life, and a packet does not say who really sent it.

**Why it stays.** A host whose agent is cut off, with one VM that talks and one that is paused, looks the same. A time limit on
such evidence would reset the paused VM, and so would counting it only for the talker's tenant. The doubt ends once an agent
announces the address's new owner.

`tests/fleet/lookalikes_test.cpp` plays both runs, and the same packets reach the partner's host in each.

We also reasoned about the sender's MAC address, and built nothing. A router hides it, a standby often takes it over, and anybody who fakes the traffic can fake it too.

**Test.** `tests/bugs/crashes/borrowed_address_hides_host_crash.py` shows it, and is marked as open.
