# The old packets of a VM that has arrived hide a queue

A model found it in a soak, where ten healthy connections were reset behind a queue of 2.2 s.

**Cause.** One VM's packets filled the queue in front of a host, and that VM then migrated to the host. For 1.8 s nothing else came out. A neighbour's packets
are no sign that the link works, so the host saw a partition.

**Fix.** The packets of a VM that has only departed count as such a sign. So do those of a VM that has arrived, until a later probe has been answered, if anything speaks for a queue: the host's answers take 0.2 s,
or the VM has come before the news of its departure. [A burst that gives no such warning](departed_vms_last_burst_counts_as_partition.md) is still open.

**Cost.** In a fleet of two, if the source host crashes just as such a VM arrives, and the VM talks with a new neighbour, the errors come up to 10 s late.

**Tests.** `tests/bugs/migration/arrived_vms_old_packets_count_as_partition.py`. `SecondFault.AVmsTalkWithItsNewNeighbourDoesNotHideItsLastHostsCrash` checks that an ordinary migration does not pay that cost.
