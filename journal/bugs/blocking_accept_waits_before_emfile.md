# A blocking accept waited before it gave EMFILE

**Found by.** A model, as an independent tester of release 0.3.0, left it as a lead.

**How it showed.** With no descriptor left, it slept until a connection came.

**Cause.** The kernel takes a number before it waits, and the guest waited first.

**Fix.** After 10 ms of waiting the guest tries for a number, and gives the call to the kernel if there is none.

**Test.** `Descriptors.ABlockingAcceptFailsWithNoWaitWhenNoneIsLeft`.
