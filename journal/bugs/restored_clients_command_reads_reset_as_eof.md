# A restored client's command read a reset as an end of file

**Found by.** A model, as an independent tester.

**How it showed.** A server aborted its answer, and CRIU then moved the client. The client gave the socket to `cat`, which read a clean end of file.

**Cause.** CRIU loses a pending error, and [the guest's note of it](restore_confuses_reset_and_end.md) served only the same program's reads.

**Fix.** The guest also looks at that note before a socket goes through `exec` or is passed, and has the error handed back. A socket that was never offered needed that too.

**What remains.** The fix brought [a false end after a second move](command_between_two_moves_turns_reset_into_eof.md), which is fixed, and [a false reset for a command](restored_clients_command_reads_clean_close_as_reset.md).
By reading, a call that goes straight to the kernel still reads an end of file, such as `recvmmsg` on a socket that is on TCP for good.
And a restored socket that gets a clean FIN and then a reset may give its own program `ECONNRESET`. Neither has been shown.

**Test.** `tests/bugs/migration/restored_clients_command_reads_reset_as_eof.py`
