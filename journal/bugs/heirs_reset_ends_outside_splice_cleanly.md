# An heir's reset ends an outside splice cleanly

This bug is open. Release 0.5.0 does not have it. It is [the fixed one](heirs_reset_ends_splice_cleanly.md), for a reader that has no guest to look for the reset.

**Why it stays.** No cure has been tried yet. The cause is the urgent byte, so the cure is to drop it. The peer's guest would then need another sign that a killed writer had a child, such as a bit that the writer sets in its end as it forks.

**Test.** `tests/bugs/fork_and_exec/heirs_reset_ends_outside_splice_cleanly.py`
