# After going back, an `exec` in a departed VM resets the connection

This bug is open. A model found it, as an independent tester.

**How it shows.** A program of this release has ring bytes unread, and its host has gone back to 0.3.0. While its VM is departed it executes another program, and the connection is reset.

**Why it stays.** The bytes can reach the next program in two ways, and both need code that is no longer on the host. The agent of 0.3.0 does not listen in a departed VM, so it cannot hand them back.
Its library, which the next program gets, cannot open a wrapper. The reset is visible, and no byte is wrong.

**What users can do.** Restart the program after going back.

**Test.** `tests/bugs/upgrades/exec_while_departed_resets_after_going_back.py`, which is expected to fail.

That was with 0.3.0, which is no longer served. The script now runs with 0.4.0, where the bytes arrive.
