# A handler's `mprotect` spoiled a restarted call

**Found by.** A model, as a tester of [an unreleased fix](copied_code_lands_in_another_stub.md), which brought the bug in.

**How it showed.** A signal interrupted a program's own `syscall`, and the handler made that code writable. The read then restarted with other arguments, and failed or took too many bytes.

**Cause.** A handler is shown the start of the room, and returns through the jump there, which skips the instructions that have already run. The `mprotect` had put those instructions back, so they ran twice.

**Fix.** Once a handler has interrupted a stub whose code could be restored, the process restores no code. The guest cannot tell when a saved context is used for the last time, so that is for good.

**Cost.** A nearby copy in such a process [can still go astray](copied_code_beside_threads_lands_in_another_stub.md), as in 0.4.0.

**Test.** `tests/bugs/loader/handlers_mprotect_spoils_restarted_call.sh`
