# A late sweep forgot an answer, and reset living connections

A model found it while tracing one failure of `Sweeps.AfterADeathOnlyTheConnectionsThatStaySilentAreReset` on a crowded machine.

**How it showed.** After a death at an address, a few connections are asked for all. Those had answered, and yet the rest were reset.
That happened in 11 of 26 runs of the test, at a low priority beside 60 busy loops on two cores.

**Cause.** A sweep that comes late moves the time of the first question forward, so that a standstill does not count as silence. That could move the question past its answer, which then did not count.
It also took a slow listing, which dates the answer before the death, and a peer that answers no pings. Otherwise the address is asked for 1.1 s, and a later answer puts it right.

**Wrong guess.** We took the failure for the test's own 3 s running out. That happened too, and was the first failure that we caught. The test now counts only the waits that the planner asks for.

**Fix.** A sweep looks for an answer before it discounts its own delay.

**Test.** `SweepPlanners.AnAnswerCountsThoughTheSweepThatFindsItIsLate` in `tests/fleet/sweeper_test.cpp`
