# An heir's half-close read as a reset while packets to it were lost

**Found by.** A model that tested the changes to hand-overs.

**How it showed.** A server forked and exited with a request unread in its ring, while packets to it were dropped. Its heir answered and half-closed. The client read the answer and then `ECONNRESET`, where TCP gives an end of file.

**Cause.** A FIN behind unread ring bytes is that of a dead reader or of an heir, and on the connection only the peer's kernel can say which. `await_dead_readers_answer` gives it a second, and then reports the death.

**Fix.** The agent watches such a socket every 200 ms, for as long as its recalled bytes are unacknowledged. Once it has a FIN, the agent looks for the peer's socket among the descriptors of the peer's VM.
If somebody still holds it, that FIN was a half-close, and the agent says so in the slot as `Fate::kHalfClosed`. `tests/model/deaths.pml` shows that the look must follow the FIN.

**Options that failed.** Believing the FIN after that second was the earlier rule, and gave [a clean end for a reader that had died on unread bytes](../endings.md). So would believing it because an heir had been found at the death.
Waiting for the kernel's answer without limit would hold the end of file back for as long as the loss lasts, where TCP gives it at once.

**What is left.** The reset remains while the agent is away, and between two kernels. The read can take 200 ms.

**Test.** `tests/bugs/fork_and_exec/heirs_half_close_under_loss_reads_as_reset.py`
