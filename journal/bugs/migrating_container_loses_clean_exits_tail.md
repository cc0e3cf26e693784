# A migrating container could lose a clean exit's tail

**Found by.** A model, by reading its own fix.

**How it showed.** It has not shown. The script guards [the fix](departed_partner_hears_late_of_crash.md) that lets a departed container hear of deaths.

**Cause.** In a blackout, a kernel that still delivers is as silent as one that has crashed.

**Fix.** The dead VM's host must first [say that no bytes remain](migrating_container_loses_tail_from_old_host.md).

**Test.** `tests/bugs/migration/migrating_container_loses_clean_exits_tail.py`
