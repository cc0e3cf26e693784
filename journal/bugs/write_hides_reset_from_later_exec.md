# A write hid a reset from a program that a child executed later

**Found by.** A model, as it fixed [the related fault](write_under_way_hides_reset_from_outside_reader.md).

**How it showed.** A step of a parent's long write took a reset. A child that had been forked earlier then executed a program outside Nearwire, which read an end of file.

**Cause.** A relative looked for the writer's mark only after a read had given 0, so its hand-over knew of no error.

**Fix.** A hand-over looks for that mark too, and hands the error back.

**Test.** `tests/bugs/fork_and_exec/write_hides_reset_from_later_exec.py`
