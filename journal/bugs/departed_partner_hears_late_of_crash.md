# A departed partner heard late of a crash

**Found by.** A model tester.

**How it showed.** A container with the default tenant had departed, and ran on. Its peer crashed, and the error waited for `vm arrive`.

**Cause.** A departed VM may be in its blackout, where [its silence cut a clean exit's bytes](migrating_reader_loses_clean_exits_tail.md). So no other tenant's death counted for such a container.

**Fix.** The dead VM's host says by now which connections it had, and whether its kernel still delivers. So those are asked, if they have heard nothing since the death. That is the rule for a named tenant too. The error came after 1.15 s. A connection that the host cannot name still waits for the arrival, and so does [a partner with no link](unplugged_partner_hears_late_of_crash.md). The first try changed nothing, since the node dropped a departed VM's questions.

**Test.** `tests/bugs/migration/departed_partner_hears_late_of_crash.py`
