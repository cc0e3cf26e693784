# A stopped thread reached the next file with its number

**Found by.** A model, which read it in the code.

**How it showed.** A tracer stopped a woken read just before its system call. Another thread closed the socket and opened another, whose
bytes the read then took. The rest of a long write went to the wrong socket in the same way.

**Cause.** `close` waited 1 s for a turn, and `dup2` and `close_range` 20 ms. The last step of a long write slept outside any turn, so
nothing waited for it at all.

**Fix.** No number is freed while a turn's holder may use it, and every later step is made within a turn. See [closing under a
call](../closing-under-a-call.md).

**Test.** The differential cases `StoppedRead.*`, `StoppedWrite.Outlasts*`, `StoppedSendfile.*` and `PageFaults.InAWriteDoNotHoldUpDup2`.
