# After going back to 0.4.0, a departure is refused

This bug is open. A model found it while it checked [the tests that had changed](../changed-tests-0.5.0.md).

**How it shows.** A program of this release has ring bytes unread, and its host has gone back to 0.4.0. `vm depart` then fails, and says why. No byte is lost.

**Why it stays.** The refusal is 0.4.0's own, for any channel whose layout it does not know.

**What users can do.** Let the program read its bytes, or restart it.

**Test.** `tests/bugs/upgrades/departure_is_refused_after_going_back.py`, which is expected to fail.
