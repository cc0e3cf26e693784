# An heir's half-close reads as a reset while packets to it are lost

**Found by.** A model that tested the changes to hand-overs.

**How it showed.** A server forks and exits with a request unread in its ring, while packets to it are dropped. Its heir answers and half-closes. The client reads the answer and then `ECONNRESET`, where TCP gives an end of file. It did so before those changes too.

**Cause.** By reading: a FIN behind unread ring bytes is that of a dead reader or of an heir, and only the peer's kernel can say which. `await_dead_readers_answer` gives it a second, and then reports the death.

**Open.** Believing the FIN after that second was the earlier rule, and gave [a clean end for a reader that had died on unread bytes](../endings.md). Untried: hold the end of file back until the kernel answers, however long that takes.

**Test.** `tests/bugs/fork_and_exec/heirs_half_close_under_loss_reads_as_reset.py`.
