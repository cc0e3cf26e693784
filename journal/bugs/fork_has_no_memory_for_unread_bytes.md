# A fork has no memory for unread ring bytes

**Found by.** A model, while writing the manual of an earlier release. Another wrote the script.

**How it showed.** At its limit of address space, a process with unread ring bytes got `ENOMEM` from `fork`. Nothing was lost.

**Cause.** The child needs a copy of those bytes, since it may not map the pool.

**Before the recall.** There was no fix. Keeping room for the copy in advance would take as much from every program under such a limit.

**Fix.** [The recall](../recall.md). A fork copies no bytes.

**Test.** `tests/bugs/fork_and_exec/fork_has_no_memory_for_unread_bytes.py`.
