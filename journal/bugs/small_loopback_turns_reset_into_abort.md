# A small loopback MTU turned a reset into an abort

**Found by.** A model tester of [the refill by a segment](late_map_misdirects_hand_back.md), which caused it.

**How it showed.** The machine had a socket map, and the VM's `lo` an MTU of 1,500. After a hand-back of 5,000 bytes, the reader got `ECONNABORTED` for its peer's reset.

**Cause.** The segment did not fit, and the agent then rebuilt the socket with no segments at all.

**Fix.** If the segment with the bytes is lost, only those go by `send`.

**Test.** `tests/bugs/hand_back/small_loopback_turns_reset_into_abort.py`
