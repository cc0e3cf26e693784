# A control connection stayed open after its last line

A model found it, as an independent tester.

**How it showed.** A client sent a last request with no newline and shut down for writing. The end of the stream came 60 s after the answer.

**Cause.** The agent read again after the end of the stream, and no further event woke that read.

**Fix.** It closes the connection once it has answered such a line. A first test with a single `status` did not show the bug.

**Test.** `tests/bugs/agent/control_connection_stays_open_after_last_line.py`
