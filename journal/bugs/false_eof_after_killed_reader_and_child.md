# A clean EOF after a reader and its child were killed

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A server with unread ring bytes forked an idle child, and both were killed in turn. The client, which had meanwhile
executed another program, read a clean EOF.

**Cause.** Reset-on-close depended on the agent finding the orphan's socket at the dead parent's descriptor number, which a new worker never
tried. The writer then counted an unknown fate as safe after 50 naps.

**Fix.** A fork ends the process's rings and saves their unread bytes first, and no child maps a channel. See [the
design](../changing-hands.md). Saving sets reset-on-close with no agent, and an unknown fate is never counted as safe.

**Test.** `tests/bugs/fork_and_exec/false_eof_after_killed_reader_and_child.py`.
