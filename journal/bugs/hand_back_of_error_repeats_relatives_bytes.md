# The hand-back of an error repeated a relative's bytes

**Found by.** A model, as an independent tester before release.

**How it showed.** A parent read a killed peer's last bytes from the kernel's queue while its child executed a command. It got some twice, or the error too early.

**Cause.** Only the reset was left to hand back. The turn of the saved bytes keeps readers out of a hand-back, and there were none.

**Fix.** A read of the kernel's queue goes through the gate while the socket has a held error or a doubt, or drains beside an idle child.

[Another fix](hand_back_of_taken_error_meets_relatives_read.md) covers a relative that knows of no error.

**Test.** `tests/bugs/hand_back/hand_back_of_error_repeats_relatives_bytes.py`
