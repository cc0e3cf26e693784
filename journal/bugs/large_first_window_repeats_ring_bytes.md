# A large first window repeated ring bytes

**Found by.** A model, by reading [an earlier fix](bare_criu_backup_repeats_ring_bytes.md).

**How it showed.** A backup was restored where its route had `initcwnd 100`. Its partner read line 50 in place of line 140. [A like bug](backup_outruns_its_original.md) has the cause and the fix.

**Test.** `tests/bugs/migration/large_first_window_repeats_ring_bytes.py`
