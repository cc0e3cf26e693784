# A departed partner with no link hears late of a crash

**Found by.** A model tester.

**How it showed.** A departed VM had its link down, and got no error when its peer crashed.

**Cause.** It cannot ask the dead VM's kernel, which may still have a FIN or bytes to deliver. Its silence therefore counts for nothing.

**Fix.** It is open, and none has been tried. It is what remains of [a wider bug](departed_partner_hears_late_of_crash.md).

**Test.** `tests/bugs/migration/unplugged_partner_hears_late_of_crash.py`
