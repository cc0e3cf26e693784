# A command between two moves turned a reset into an end of file

**Found by.** A model, as a tester of [the fix](restored_clients_command_reads_reset_as_eof.md) that brought it in.

**How it showed.** A server aborted its answer, and CRIU moved the client. A command inherited the socket and ignored it. After a second move the client read a clean end of file.

**Cause.** The guest had the error handed back for the command, and then counted it as told. The second dump lost it, and the guest did not give it again.

**Fix.** The hand-back of a reset that a dump has lost no longer counts as telling it. The guest keeps its note until its own program has read the error.

**Cost.** The guest cannot tell whether a command or a dump took the error. So if a command or a forked child has read the reset, the program may read it too, even after a single move, where plain TCP would give it an end of file.

**What remains.** A socket that is passed with `SCM_RIGHTS` between the moves, and closed by its sender, still gives its receiver an end of file, as in 1e9fc9a4.
By reading, the receiver has no note and [is not roused to make one](reset_between_two_moves_is_restored_as_eof.md).

**Test.** `tests/bugs/migration/command_between_two_moves_turns_reset_into_eof.py`
