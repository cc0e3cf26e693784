# A hand-back cut a blocking write short

**Found by.** A model, as an independent tester of the fix for [a long write that hid a reset](long_write_hides_reset_from_child.md).
No release had it.

**How it showed.** A blocking write returned short, with no signal or error, while another thread had the socket handed back.

**Cause.** The new look for a hang-up was made outside the turn and the gate, where a socket that is being rebuilt looks closed.

**Fix.** It is made within both. The like look before a second `connect` had the same fault.

**Test.** `tests/bugs/hand_back/hand_back_cuts_blocking_write_short.py`.
