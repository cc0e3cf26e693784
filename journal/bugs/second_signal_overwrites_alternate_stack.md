# A second signal overwrote the alternate stack

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A handler on a `sigaltstack` used a socket, and another signal came meanwhile. The first handler's variables were overwritten.

**Cause.** The guest had moved to its spare stack, so the kernel took the alternate one for free.

**Fix.** A call from the alternate stack turns that off for as long as it is on the spare one, which takes six system calls. The guest learns the
stack's place from each signal. Staying on it was rejected, since it may have only 8 KiB.

**Test.** `tests/bugs/signals/second_signal_overwrites_alternate_stack.py`
