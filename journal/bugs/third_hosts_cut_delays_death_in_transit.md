# A third host's cut agent delayed the error for a death in transit

A model found it, by testing its own cure for [a VM that may be behind a
queue](../asking-the-peers-agent.md#a-vm-that-may-be-anywhere). The error came after 3.17 s. Release 0.3.0 did not have it.

**Cause.** A host whose VMs are heard while it answers nothing may be behind a sudden queue, with the missing VM. A cut of its
agent looks the same.

**Fix.** That host's VMs are pinged, and a ping carries its time. A prompt answer shows that there is no queue. The error comes
after 1.42 s. If no VM of the partner's host has a connection to that host, the wait remains, for 10 s at most.

At first that worked in only half of the runs. A sweep of another peer read the answer and dropped it, and the two sweeps kept in step.

**Test.** `tests/bugs/migration/third_hosts_cut_delays_death_in_transit.py` shows it.
