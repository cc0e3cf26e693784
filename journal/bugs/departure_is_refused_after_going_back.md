# After going back a release, a departure was refused

A model found it while it checked [the tests that had changed](../changed-tests-0.5.0.md).

**How it showed.** A program of this release had not made a call since its host went back to 0.4.0 or 0.5.0. `vm depart` then failed, and said why. No byte was lost.

**Cause.** Those releases refuse a VM that maps any channel whose layout they do not know, sealed or not. A sleeping guest keeps its mapping, and before the recall it had to, for its unread bytes.

**Fix.** A worker that reloads into another release has sealed and recalled everything already. It now also wakes the programs, as a departure does, and they unmap their channels.
The old release still refuses a VM whose program was stopped at that moment, until that program's next call.

**Test.** `tests/bugs/upgrades/departure_is_refused_after_going_back.py`
