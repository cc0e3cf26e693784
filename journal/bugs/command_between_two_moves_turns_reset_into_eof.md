# A command between two moves turns a reset into an end of file

This bug is open.

**Found by.** A model, as a tester of [the fix](restored_clients_command_reads_reset_as_eof.md) that brought it in.

**How it shows.** A server aborts its answer, and CRIU moves the client. A command inherits the socket and ignores it. After a second move the client reads a clean end of file.

**Cause.** By reading, the guest has the error handed back for the command, and then counts it as told. The second dump loses it, and the guest does not give it again.

**Why the fix stays.** Without it, one move and a command that reads the socket gave the same false end. That takes less.

**What is left to try.** No cure was built. The guest could keep its note of such an error until its own program has read it.

**Test.** `tests/bugs/migration/command_between_two_moves_turns_reset_into_eof.py` is expected to fail.
