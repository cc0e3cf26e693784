# A sendfile with a read-only offset was overtaken

**Found by.** A model, as an independent tester of release 0.4.0, read it in the code.

**How it showed.** The call sent its bytes over TCP and gave `EFAULT`. A later write by ring arrived before them.

**Cause.** The guest counts only the bytes of a call that succeeds, and the kernel stores the offset last.

**Fix.** Such an offset pins the socket.

**Test.** `Sendfile.WithAReadOnlyOffsetKeepsTheOrder`.
