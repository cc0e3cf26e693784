# After going back a release by a restart, a departure was refused

**Found by.** A model, as a tester.

**How it showed.** The host was drained, and its agent was stopped and started as 0.5.0. `vm depart` then failed for each VM with a program that had had rings and had made no socket call since.

**Cause.** Only [a reload](departure_is_refused_after_going_back.md) woke the programs, so that they unmapped their sealed channels.

**Fix.** A drained agent does so when it stops, too. That may add 250 ms to its stop. Any other stop wakes nobody, as before.

**Test.** `tests/bugs/upgrades/departure_is_refused_after_going_back_by_restart.py`
