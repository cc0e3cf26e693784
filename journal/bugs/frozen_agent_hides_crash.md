# A frozen agent hides its VM's crash

A model found it, as an independent tester of release 0.2.0. It is fixed.

**Cause.** The supervisor is frozen too, so nothing on the host saw the VM's process end.

**Fix.** [The witness](../the-witness.md) sees it, and sends the VM's resets. We had held that such a watcher would only be one more part that can be frozen. That is true of a frozen cgroup,
but not of a worker that is stalled, stopped or starved, and it leaves out the partner's agent altogether. [Some connections](frozen_agent_hides_crash_on_unread_bytes.md) still need both agents.

**Test.** `tests/bugs/crashes/frozen_agent_hides_crash.py`.
