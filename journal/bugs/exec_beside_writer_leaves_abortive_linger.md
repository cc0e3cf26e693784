# An exec beside a writing thread left a linger of {1,0}

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** A server read its client's last word, and executed another program while a thread was writing. That
program inherited a linger that nobody had set, so its clean exit reset the connection.

**Cause.** The writer's turn put off the return of the program's options, as in [the exit beside a
writer](exit_beside_writer_resets_clean_close.md), and the exec ended the thread that had the chore.

**Fix.** The read that takes the ring's last byte puts the options back before it returns.

**Test.** `tests/bugs/fork_and_exec/exec_beside_writer_leaves_abortive_linger.py`.
