# A small alternate stack killed its program

**Found by.** A model, as an independent tester of the front end's fixes.

**How it showed.** A handler with 1 KiB left of a guarded alternate stack wrote to a socket, and died. [The short path's probe](stack_overflow_in_short_write_loses_its_turn.md)
had brought this.

**Cause.** The probe faulted, and the kernel had no room there for the signal.

**Fix.** Once a thread has run a handler on its alternate stack, its short paths use the spare stack.

**Test.** `tests/bugs/signals/small_alternate_stack_kills_program.py`
