# A restored client's command read a reset as an end of file

**Found by.** A model, as an independent tester.

**How it showed.** A server aborted its answer, and CRIU then moved the client. The client gave the socket to `cat`, which read a clean end of file.

**Cause.** CRIU loses a pending error, and [the guest's note of it](restore_confuses_reset_and_end.md) served only the same program's reads.

**Fix.** The guest also looks at that note before a socket goes through `exec` or is passed, and has the error handed back. A socket that was never offered needed that too.

**Test.** `tests/bugs/migration/restored_clients_command_reads_reset_as_eof.py`
