# An urgent byte passed for a FIN before a dump

**Found by.** A model, as a tester of the change that brought it in.

**How it showed.** A peer sent half an answer and an urgent byte, and reset. After a move by CRIU the reader got a clean end of file.

**Cause.** To cure [a false reset](clean_close_before_dump_is_restored_as_reset.md), the guest took a difference between two counts of unread bytes for a FIN. One of them stops at the urgent mark.

**Fix.** That cure is undone, and so is [its like for the error queue](error_queue_is_restored_as_reset.md).

**Test.** `tests/bugs/migration/urgent_byte_passes_for_fin_before_dump.py`
