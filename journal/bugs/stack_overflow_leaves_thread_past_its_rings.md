# A stack's overflow left a thread outside the guest

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A program caught its own stack overflow and jumped out of the handler, as Ruby does. That thread then read past its ring's bytes,
to a clean end of file.

**Cause.** The entry set the thread's note before it touched the stack. The overflow fell there, the note stayed, and a thread with a note passes
every call to the kernel.

**Fix.** The entry reads below its frame before it sets the note, for one more instruction in each call. A `SIGSEGV` that the kernel raises for want
of room for a signal's frame is held like any other signal. An overflow that still falls inside the guest kills the process, and runs no handler.

**Test.** `tests/bugs/signals/stack_overflow_leaves_thread_past_its_rings.py`
