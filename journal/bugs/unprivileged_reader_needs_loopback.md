# An unprivileged reader's child misses a killed writer's bytes, in a VM that cannot dial itself

This bug is open. It is what is left of [a refill without packets](killed_writers_bytes_need_loopback.md).

**Found by.** A model, while it fixed that bug.

**How it shows.** The child gets an error in place of the bytes, and never a clean end. The process that has the ring could have read them.

**What is left to try.** The agent could turn the repair mode on and off for the guest, at the price of two requests. It must then leave no socket in that mode if either dies.
Or such a VM could stay on TCP. A link that is down is easy to see, but a firewall's rule shows only to a dial, and either may come after the connection.

**Test.** `tests/bugs/fork_and_exec/unprivileged_reader_needs_loopback.py`, which is expected to fail.
