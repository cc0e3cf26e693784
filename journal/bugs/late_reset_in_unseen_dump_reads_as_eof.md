# A late reset reads as an end of file, if the agent misses the dump

This bug is open.

**Found by.** A model, as what [the flag for an unread reset](../resets-through-a-dump.md) leaves. Release 0.5.0 guessed right here, for a socket that was neither shared nor shut down.

**How it shows.** A VM departs without `--images`, and a peer then resets a connection. The agent stands still while CRIU dumps the program, which reads a clean end of file after the restore.

**Cause.** CRIU loses the error, and nobody has flagged the socket. No fence keeps such a reset out, since a plain departure may last as long as a hypervisor's copy.

**What is left to try.** CRIU could call us when it has frozen the processes, but it runs that script only if it dumps the network namespace too.

**Test.** `tests/bugs/migration/late_reset_in_unseen_dump_reads_as_eof.py` is expected to fail. Its control has a running agent.
