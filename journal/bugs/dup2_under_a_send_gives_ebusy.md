# dup2 gave EBUSY under a long sendfile

**Found by.** A model, as an independent tester of the fix in [closing under a call](../closing-under-a-call.md).

**How it showed.** A thread streamed a file to a fast reader, and `dup2` onto its socket failed.

**Cause.** `dup2` looked for a moment at which the turn was free. The `sendfile` kept it for the whole file.

**Fix.** A `sendfile` ends its turn after each step. The waiter marks the holder's flag, and so notices a new turn however brief the gap
was.

**Test.** `tests/bugs/descriptors/dup2_under_a_send_gives_ebusy.py`.
