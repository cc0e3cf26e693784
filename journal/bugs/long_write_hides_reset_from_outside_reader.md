# A long write hid a reset from a reader outside Nearwire

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A child took unread ring bytes through `exec`. The parent's next long write met a reset between two steps, and the
child read an end of file.

**Cause.** The parent still had its copy of the saved bytes, so it wrote in steps although none was unread. A later step takes the
socket's error, which one call of the kernel's leaves.

**Fix.** A write asks how many saved bytes any holder has left. With none, it is the program's own call. [A write that is already under
way](write_under_way_hides_reset_from_outside_reader.md) has its own entry.

**Test.** `tests/bugs/passing/long_write_hides_reset_from_outside_reader.py`.
