# A half-done read ignored signals after a filter

**Found by.** A model, while fixing a related fault.

**How it showed.** A read with `MSG_WAITALL` had half its bytes as a filter went in, and no signal could end it.

**Cause.** As for [a plain read](sandbox_makes_blocked_calls_deaf_to_signals.md), but this call cannot be made again.

**Fix.** Once the signals have been [given back](../standing-aside.md), an interrupted `ppoll` counts as a held signal.

**Test.** `tests/bugs/sandboxes/sandbox_makes_half_done_read_deaf.py`
