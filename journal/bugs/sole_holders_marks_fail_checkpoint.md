# A sole holder's marks fail a checkpoint

This bug is open.

**Found by.** A model, as an independent tester.

**How it shows.** CRIU refuses to dump a process without `--file-locks`, if it got a connection through `fork` and `exec`. With that option it dumps it, and the refusal loses nothing.
The runtimes add the option by themselves.

**What is cured.** It also showed after a plain `exec`, and after a fork beside unread bytes. [The recall](../recall.md) saves no bytes, which ended the second.
For the first, each process now leaves a mark of its own for the next program, and that program's guest removes it. One common mark would not do, since several holders may execute at once.

**Why the rest stays.** With both cures built, the script still showed it for a forked child. That child sets `kHandedOnMark`, so that its relatives do not take themselves for the only holders.
Only the kernel's count of references can show that none is left, and a connection that returns to rings loses the mark in that way.
The agent could count at a departure, but it cannot keep the process from forking between its count and the removal. We did not build that.

**Test.** `tests/bugs/migration/sole_holders_marks_fail_checkpoint.py`. `test_programs_that_ignore_an_inherited_socket_pile_up_no_marks` checks that an `exec` leaves no mark.
