# A sole holder's marks fail a checkpoint

This bug is open.

**Found by.** A model, as an independent tester.

**How it shows.** CRIU refuses to dump a process without `--file-locks`, if it got a connection through `exec`, or once forked beside bytes that are still unread. With that option it dumps it, and the refusal loses nothing.

**Cause.** The mark that an `exec` leaves on a socket is never removed, and a process that lets go of its agent keeps the marks of a socket with saved bytes.

**Why it stays.** No fix was built. Those marks tell other holders which bytes are unread, and a process cannot prove that it is the only holder of an inherited socket without the agent.

**Test.** `tests/bugs/migration/sole_holders_marks_fail_checkpoint.py`
