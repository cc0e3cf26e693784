# A filter cut rare calls short

**Found by.** A model, as an independent tester of the front end's fixes.

**How it showed.** A half-done `sendmmsg`, `splice`, `recvmmsg` or read with `SO_RCVLOWAT` returned short when another thread installed a filter of its own.
[Getting long calls out of the guest](../standing-aside.md) had brought this.

**Cause.** Their rest is not one call of the same kind, and was left undone.

**Fix.** They are disturbed only by a filter for all threads, which could otherwise kill them. They can still return short then.

**Test.** `tests/bugs/sandboxes/sandbox_cuts_blocking_calls_short.py`
