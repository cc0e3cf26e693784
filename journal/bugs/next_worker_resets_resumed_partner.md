# A new worker reset a partner that had just resumed

A model found it while curing [the same bug after a standstill](held_up_agent_resets_resumed_partner.md), which often ends with a new worker.

**How it showed.** A paused VM's peer migrated and was not announced. The pause ended as the worker was replaced, and their healthy connection was reset.

**Cause.** Only the old worker knew that the link had been down, so the new one allowed no time for ARP's retry.

**Fix.** The file `fleet.unplugged` names the VMs that a sweep has just found with no link. For 1.3 s, the next worker does not condemn their peers for silence alone.

**Cost.** Such a VM's error for a death in a migration comes 1.3 s after the restart, in place of 0.2 s.

**Test.** `tests/bugs/migration/next_worker_resets_resumed_partner.py`
