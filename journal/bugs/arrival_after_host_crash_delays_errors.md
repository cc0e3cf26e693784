# A VM that arrives just after its host's crash delays the errors

**Found by.** A tester, a model, as the declared cost of [a fix](slow_arrival_behind_queue_counts_as_partition.md). It is open.

**How it shows.** In a fleet of two, a host dies, and 0.4 to 1 s later one of its VMs is announced on the other with no departure. The partners of its other VMs get their errors after 11 s, in place of 1.5 s.

**Cause.** The arrived VM's packets to its neighbours count as old ones from a queue in front of the host, and so hold up the verdict for 10 s.

**Why it stays.** No cure was tried. Undoing that fix would bring back a reset of healthy connections, which is worse.

**Test.** `tests/bugs/crashes/arrival_after_host_crash_delays_errors.py` shows it.
