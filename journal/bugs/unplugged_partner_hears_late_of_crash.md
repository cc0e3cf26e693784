# A departed partner with no link hears late of a crash

**Found by.** A model tester.

**How it showed.** A departed VM had its link down, and got no error when its peer crashed.

**Cause.** It cannot ask the dead VM's kernel, which may still have a FIN or bytes to deliver. Its silence therefore counts for nothing.

**Fix.** It is open, and we only reasoned. The word of the dead VM's host could stand in, when only a FIN is left and its pings go unanswered.
But a VM that has exited cleanly and drops pings looks the same, and its paused partner would get a reset in place of the end of the stream. It is what remains of [a wider bug](departed_partner_hears_late_of_crash.md).

**Test.** `tests/bugs/migration/unplugged_partner_hears_late_of_crash.py`
