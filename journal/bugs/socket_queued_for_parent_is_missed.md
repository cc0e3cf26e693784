# A socket in a parent's Unix queue went back to rings

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A program passed its connection to its parent outside the VM and went on using it. When the parent took the descriptor
off its queue, it missed 1,000 bytes and read a clean EOF.

**Cause.** The search counted an ancestor's descriptors, but not those that waited in its queues.

**Fix.** A socket that has gone through `exec`, been passed or been taken stays on TCP for good, in every holder, and the search is gone.
See [the design](../changing-hands.md).

**Test.** `tests/bugs/passing/socket_queued_for_parent_is_missed.py`.
