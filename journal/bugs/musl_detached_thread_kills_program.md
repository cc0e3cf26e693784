# A detached thread killed its musl program

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A dynamic musl program died of `SIGSEGV` when a detached thread ended. It needed no socket.

**Cause.** musl unmaps that thread's stack and storage before it calls `exit`, and the entry looked there for the thread's record.

**Fix.** The `munmap` of that one routine is redirected in place of its `exit`. That also gives a main thread a stack for its last work in the guest.

**Test.** `tests/bugs/fork_and_exec/musl_detached_thread_kills_program.py`
