# Two blocked fault signals got through

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** With SIGSEGV and SIGBUS both blocked and pending, the next socket call ran both handlers.

**Cause.** The guest unblocks both for its copies, and the kernel set up two handlers at once. The inner one forgot that they had been
opened, so the outer one took its signal for allowed.

**Fix.** A handler that has interrupted another only puts its own signal back. The outermost one closes both.

**Test.** `tests/bugs/signals/two_blocked_fault_signals_get_through.sh`
