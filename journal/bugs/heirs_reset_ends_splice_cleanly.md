# An heir's reset ended a splice cleanly

**Found by.** One of 32 runs of `chaos.hands` with heirs. Release 0.5.0 does not have it.

**How it showed.** A reader's child got an end of file from `splice`, although 189 bytes had been lost with their ring.

**Cause.** A child that resets a connection in its killed parent's run first sends an urgent byte, so that the peer's guest does not take the reset for that parent's FIN.
The kernel's `splice` gives 0 at an urgent byte, and the reset came some microseconds later.

**Fix.** At first the guest waited up to 100 ms for the reset, if a read gave 0 at an urgent byte. That did not help a program outside Nearwire, so [the byte has gone](heirs_reset_ends_outside_splice_cleanly.md).

**Test.** `tests/bugs/fork_and_exec/heirs_reset_ends_splice_cleanly.py`
