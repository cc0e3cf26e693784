# A third host's queue delays the error for a death in transit

A model found it, by checking the referee's new excuses. It is open, and is the price of [keeping a VM that has gone behind that
queue](../asking-the-peers-agent.md#a-vm-that-may-be-anywhere).

**Cause.** The missing VM may be on that host, so the agent waits for one answer through the queue.

**Why it stays.** A VM that has gone there looks the same until then. `vm depart --to` is optional, and binds nobody.

`tests/fleet/lookalikes_test.cpp` plays both runs, and the same packets reach the partner's host in each.

**Test.** `tests/bugs/migration/third_hosts_queue_delays_death_in_transit.py` shows it, and is marked as open.
