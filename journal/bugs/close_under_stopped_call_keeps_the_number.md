# A close under a stopped call keeps the number

**Found by.** A model, while writing the manual of an earlier release. Another wrote the script.

**How it showed.** A thread was stopped between two steps of a write, another closed the socket, and the next file got another number.

**Cause.** The stopped thread has read the number.

**Fix.** None, and the bug is open. An earlier fix did free it, after a second, and [that thread's bytes went to the next file](../closing-under-a-call.md). [Later attempts](../accept-at-the-limit.md#two-faults-of-close-that-have-no-cure-yet) found no cure either.

**Test.** `tests/bugs/descriptors/close_under_stopped_call_keeps_the_number.py`.
