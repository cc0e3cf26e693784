# A sibling joined its parent's slot

**Found by.** A model, while reading the desks of [the claims](../birth.md) as an independent tester. It is in no release.

**How it showed.** A parent dialled, and its server claimed a slot. A forked child with a desk in the same channel then joined that slot. When the child's VM migrated, the server's answer stayed in the ring.

**Cause.** The cell then named the child, and the server's ticket still named the parent. The agent borrows a socket only if the two agree, so it took the recall for needless.

**Fix.** A dialler joins only a cell that has one of its own process's desks.

**Test.** `tests/bugs/fork_and_exec/sibling_joins_parents_slot.py`
