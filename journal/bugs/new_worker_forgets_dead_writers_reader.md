# A new worker left a dead writer's reader waiting

A model found it, by reading [an earlier cure](dead_writer_then_firewalled_owner_hangs_reader.md).

**Cause.** Only the worker that saw the death knew which sockets had been there. Its successor challenged them, and the next
owner's firewall dropped that. Challenges also stopped after three minutes.

**Fix.** A socket that answers no challenge is put to [the peer's agent](../asking-the-peers-agent.md), which finds its other
end gone. Challenges and queries now go on for as long as the doubt does, in the end once a minute and twice a minute.

**Test.** `tests/bugs/crashes/new_worker_forgets_dead_writers_reader.py` shows it.
