# An heir was missed if it had moved the socket

**Found by.** A model, as tester. It was known for the heir's side.

**How it showed.** A killed writer's idle child had moved the socket with `dup`. The reader's child waited for ever, and the heir's first write was reset.

**Cause.** The agent looked for heirs only at the dead process's descriptor number.

**Fix.** It looks for the socket's inode among all descriptors. [The decision](../proof-of-a-death.md) has the options.

**Test.** `tests/bugs/fork_and_exec/heir_at_another_descriptor_is_missed.py`
