# A refill that could not dial hung its program

**Found by.** A model, as a tester of the core's stream.

**How it showed.** A writer was killed, and its reader's VM had its loopback link down. Starting a command on the socket hung for 134 s.

**Cause.** The failed refill left the socket in `SYN_SENT`. The reset that followed asked the kernel whether the socket was connected, by a `connect` that waited for the handshake.

**Fix.** A reset does not ask that of a socket that is dialling.

**Test.** `tests/bugs/fork_and_exec/refill_without_loopback_hangs_program.py`
