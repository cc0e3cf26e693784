# A departed VM's last burst counts as a partition

**Found by.** A model, by reading its own fix. It is what remains of [a wider bug](arrived_vms_old_packets_count_as_partition.md), and is open.

**Cause.** The target has heard of the departure, and its probes have been prompt. The VM then fills the queue in front of it and arrives by another way. The agent listens in each VM, where a packet does not say which way it came.

**What we tried.** [A patch](../alternatives/remaining-faults/every_arrival_counts.patch) counts every new arrival's packets until a later probe is answered. The script then passes.
But `SecondFault.AVmsTalkWithItsNewNeighbourDoesNotHideItsLastHostsCrash` missed its 2 s at all ten moments of arrival. So in a fleet of two, any source host that crashed at the end of a migration
would give its errors late, by our reading up to 10 s. That is the commoner event, so we did not keep the patch.

**Test.** `tests/bugs/migration/departed_vms_last_burst_counts_as_partition.py`
