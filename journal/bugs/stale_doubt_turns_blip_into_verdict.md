# A stored doubt turned a short cut into a verdict

A model suspected it, as an independent tester of release 0.3.0, and a unit test showed it. An agent stopped while a host was
nearly silent. Long afterwards it started during a cut of under a second, and judged that host after 0.3 s.

**Cause.** A doubt that had neared a verdict was resumed at any age, though the host might have been back all that time.

**Fix.** If the silence began over 3 s ago, the new agent waits for 1.15 s of its own before a verdict.

**Test.** `Restart.NorDoesOneThatHadNearlyBecomeAVerdict` in `tests/fleet/restart_test.cpp`.
