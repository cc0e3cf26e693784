# A departure swallows the EINTR of a signal that is sent to a thread

**Found by.** A model, as an independent tester.

**How it shows.** A program that has used rings sleeps in a `read` of a pipe, and `vm depart` wakes it. A `tgkill` comes after the agent's check and before the thread runs.
The handler has no `SA_RESTART`, yet the read goes on.

**Cause.** The agent has wound the call back, so the kernel gives no `EINTR`. It sets up the frame of the program's signal, and puts that of signal 33 on top.
`resume_roused_call` then finds another instruction pointer, and leaves the call to be made again.

**Fix.** The agent leaves a mark in the thread's r11, which lasts exactly until the `syscall` runs again. The handler of any signal that finds it ends the call as the kernel would have.
Following the stacked frames would have missed a signal that comes just before the rousing's handler returns.

**Test.** `tests/bugs/migration/departure_swallows_threads_interruption.py`
