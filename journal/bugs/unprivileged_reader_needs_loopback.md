# An unprivileged reader's child misses a killed writer's bytes, in a VM that cannot dial itself

This bug is open. It is what is left of [a refill without packets](killed_writers_bytes_need_loopback.md).

**Found by.** A model, while it fixed that bug.

**How it shows.** The child gets an error in place of the bytes, and never a clean end. The process that has the ring could have read them.

**What we considered.** The agent could turn the repair mode on for the guest, or make the whole refill on request. We rejected both unbuilt. Only the switch needs a privilege, so whoever holds the socket meanwhile can choose its sequence numbers and bind it to a port that is in use.
Any program could then have that on demand.

**What is left to try.** Such a VM could stay on TCP. A link that is down is easy to see, but a firewall's rule shows only to a dial, and either may come after the connection.

**Test.** `tests/bugs/fork_and_exec/unprivileged_reader_needs_loopback.py`, which is expected to fail.
