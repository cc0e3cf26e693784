# A test waited for a system call that the library need not make

**Found by** CI, which refused 1e9fc9a4 for `StoppedWrite.OutlastsClose/rings_v6` in `differential.cases`. The same commit had passed a whole run of ours.

**How it showed.** The test stops a thread at the second `sendmsg` of one write of 16 MiB, and closes its descriptor. The thread never stopped. The write was whole, and so were the bytes that arrived.

**Cause.** The test was wrong. The write fills its ring, gives the kernel about 4 MB, and sleeps. The test then started a reader. If the writer is held up until that reader has emptied TCP,
the ring opens again, and if the reader then keeps up, the ring carries all the rest. The writer is traced, so a tracer that waits for a core holds it up at every system call.

**The search.** The case passed 1,728 runs on loaded cores. A reader with a higher priority did not make it fail, nor did a delay at the writer's `ppoll` or its yields.
With the tracer delayed by 0.2 s at `ppoll` and 10 ms at every other stop, it failed 20 runs of 32 just as in CI, and a log of the writer's calls showed one `sendmsg`.

**Fix.** The reader waits until the writer sleeps after its first `sendmsg`, takes at most a quarter of the bytes, and then waits for the stop. The rest cannot fit in a ring, so a second step must come.
The close, the sizes, the time limits and what is asserted are as before.

**Test.** Both `StoppedWrite.Outlasts` cases passed 64 runs of 64 with those delays, and 320 of 320 without. The file's other cases that stop a call passed 32 runs each with the delays.
