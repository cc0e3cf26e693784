# A blocked read ignored signals after a filter

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A `read` that was under way as a filter went in never gave `EINTR`.

**Cause.** The guest had given the signals back, and took an interruption with no held signal for a stop or a freeze.

**Fix.** The thread is [got out of the guest](../standing-aside.md) first.

**Test.** `tests/bugs/sandboxes/sandbox_makes_blocked_calls_deaf_to_signals.py`
