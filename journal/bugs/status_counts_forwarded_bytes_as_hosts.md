# `status` counts forwarded bytes as the host's

A model found it in 0.4.0, as an independent tester.

**How it shows.** If the host's own network is a VM, `status` also counts the bytes that it routes for other VMs as its own unseen traffic.

**Cause, as read.** The estimate of unseen traffic counts the namespace's IP bytes, which include those that it forwards.

**Fix.** While a namespace forwards, the estimate is at most what its own TCP segments could have held. The kernel counts forwarded bytes nowhere apart, so it stays an estimate: each segment may count as a full one.

**Test.** `tests/bugs/monitoring/status_counts_forwarded_bytes_as_hosts.py`
