# An overflow in a short write kept its turn

**Found by.** A model, while fixing a related fault.

**How it showed.** A recursion wrote to a socket until its stack overflowed, and its handler jumped out. The program then hung.

**Cause.** Short reads and writes run on the program's stack, and cannot be undone in the middle.

**Fix.** The entry first reads 2 KiB down that stack. If that faults, the guest's handler sends the call to the spare stack.

**Test.** `tests/bugs/signals/stack_overflow_in_short_write_loses_its_turn.py`
