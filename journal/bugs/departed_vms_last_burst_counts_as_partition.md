# A departed VM's last burst counts as a partition

**Found by.** A model, by reading its own fix. It is what remains of [a wider bug](arrived_vms_old_packets_count_as_partition.md), and is open.

**Cause.** The target has heard of the departure, and its probes have been prompt. The VM then fills the queue in front of it and arrives by another way. The agent listens in each VM, where a packet does not say which way it came.

**What we tried.** We counted every new arrival's packets until a later probe was answered, which cured the wider bug's script. We did not keep that: by our reading, in a fleet of two any source host that crashed at the end of a migration
would give its errors up to 10 s late.

**Test.** `tests/bugs/migration/departed_vms_last_burst_counts_as_partition.py`
