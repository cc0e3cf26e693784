# The old packets of a VM that has arrived hide a queue

A model found it in a soak, where ten healthy connections were reset behind a queue of 2.2 s. It is open.

**Cause.** One VM's packets filled the queue in front of a host, and that VM then migrated to the host. For 1.8 s nothing else came out. A neighbour's packets
are no sign that the link works, so the host saw a partition.

**What was cured.** A VM that had only departed was no such sign either, and now is.

**Why the rest stays.** The agent listens in each VM, where a packet does not say which way it came. It could count a new arrival's packets until a later probe has been
answered. But in a fleet of two, a source host that crashes just after a migration would then give its errors up to 10 s late. It could listen on the host's
uplink, which it would have to find behind any bridge, bond or tunnel. Neither was built. A migration that uses the same link cannot overtake the queue.

**Test.** `tests/bugs/migration/arrived_vms_old_packets_count_as_partition.py` shows it, and is marked as open. It is a race: the bug showed in nine runs of ten, both before and after the fleet got its observers. So the script has five tries.
