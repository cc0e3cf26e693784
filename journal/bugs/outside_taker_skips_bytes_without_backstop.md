# Without the backstop, an outside taker skips ring bytes

This was fixed by [the recall](../recall.md), and the rest of this entry is older. The writer sends nothing past its unread bytes, so the taker waits for them. The argument below overlooked the writer's socket.

**Found by.** A model. The manual has long given this limit, but [its script](outside_taker_skips_ring_bytes.md) ran only under the backstop.

**Cause.** No code of Nearwire's runs between the taker's `pidfd_getfd` and its read.

**Attempts.** That entry has four states of the socket that were tried on the kernel, and none makes the taker's read fail.

**Why no fix is possible.** The kernel alone answers both calls, and the writer may be dead by then. So a cure must be a state of the socket or a hook in the kernel.
By the kernel's receive path, only repair mode and a replaced protocol put an error before queued bytes, and a holder with no agent can leave neither. The hook is the backstop.

**Test.** `tests/bugs/passing/outside_taker_skips_bytes_without_backstop.py`.
