# A fault signal that was sent again was swallowed

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A crash handler restored the default action and queued the fault's siginfo again. The program lived on.

**Cause.** The guest took any signal with a kernel's code for a fault, and returned to let it repeat.

**Fix.** It always queues the signal again.

**Test.** `tests/bugs/signals/reraised_fault_signal_is_swallowed.sh`
