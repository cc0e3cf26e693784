# A departure swallows the EINTR of a signal that is sent to a thread

This bug is open.

**Found by.** A model, as an independent tester.

**How it shows.** A program that has used rings sleeps in a `read` of a pipe, and `vm depart` wakes it. A `tgkill` comes after the agent's check and before the thread runs.
The handler has no `SA_RESTART`, yet the read goes on.

**Cause.** The agent has wound the call back, so the kernel gives no `EINTR`. It sets up the frame of the program's signal, and puts that of signal 33 on top.
`resume_roused_call` then finds another instruction pointer, and leaves the call to be made again.

**Why it stays.** No fix has been tried. Following the stacked frames down to the call would cover this script. By the code, a signal that comes
between `is_interruption_pending` and the handler's return would still be lost in the same way.

**Test.** `tests/bugs/migration/departure_swallows_threads_interruption.py`, which is expected to fail.
