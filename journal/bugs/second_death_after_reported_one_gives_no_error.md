# A VM that outlives its reported death gives no error at its real one

A model read it from the code, and another showed it. It is open, and release 0.3.0 has it too.

**Cause.** The VM was removed when its `--pid` ended, so no agent watches it or can report a second death.

**Why it stays.** What takes new bytes at a dead VM's address may be any machine, and resetting it when it falls silent [cost a paused one its connections](paused_stranger_at_dead_address_is_reset.md).
We also reasoned about watching the old namespace after its removal, and built nothing. With no `--pid` left, the second death shows there only as a dead link and a program's exit.
A paused VM whose program has closed its socket on unsent bytes shows the same, and a reset would lose those. Even a registered VM without `--pid` needs `vm remove --crashed` for this.
Another `vm add` avoids it.

**Test.** `tests/bugs/crashes/second_death_after_reported_one_gives_no_error.py` shows it, and is marked as open.
