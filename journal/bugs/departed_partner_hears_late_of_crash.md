# A departed partner hears late of a crash

A model read it from the code, and another showed it. It is open. Release 0.3.0 gives that container no error at all.

**Cause.** A departed VM may be in its blackout, where [its silence cut a clean exit's bytes](migrating_reader_loses_clean_exits_tail.md). So with the default tenant, or no carrier, it waits for `vm arrive`.

**Why it stays.** That is a choice, and no necessity, where the dead VM's host can say that [nothing remains](../what-a-dead-vm-leaves.md). A container with the default tenant does not know
which VM to ask about, so each claim would have to carry that answer. It was not built.

**Test.** `tests/bugs/migration/departed_partner_hears_late_of_crash.py` shows it, and is marked as open.
