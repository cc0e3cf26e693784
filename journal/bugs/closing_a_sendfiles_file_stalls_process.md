# Closing a sendfile's file stalled the process

**Found by.** A model, as an independent tester of the fix in [closing under a call](../closing-under-a-call.md).

**How it showed.** With a slow file, `socket` in a third thread took up to 8 s.

**Cause.** The close waited for the `sendfile`'s turn under `process_lock`.

**Fix.** It waits with no lock, and for one step only.

**Test.** `tests/bugs/descriptors/closing_a_sendfiles_file_stalls_process.py`.
