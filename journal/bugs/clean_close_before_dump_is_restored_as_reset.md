# A clean close before a dump came back as a reset

**Found by.** A model, as an independent tester.

**How it showed.** A server sent its whole answer and closed. The client wrote once more, which drew a reset, and CRIU moved it. It read the answer and then `ECONNRESET`, where TCP gives the end of the file.

**Cause.** [The note that is made before a dump](restore_confuses_reset_and_end.md) took any pending error for one that a read would report. No read reports an error behind a FIN.

**Fix.** A socket with such an error, and no ring bytes at stake, counts as one that has no more to report.

**What is left.** By reading, the reset stays for a socket that may be shared, or that has [a page or more unread](error_queue_behind_a_page_is_restored_as_reset.md) in the kernel.

**Test.** `tests/bugs/migration/clean_close_before_dump_is_restored_as_reset.py`
