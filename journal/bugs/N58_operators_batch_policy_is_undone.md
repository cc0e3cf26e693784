# An operator's `SCHED_BATCH` is undone

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** The policy was set from outside while the thread was at home, and ended with the home.

**Cause.** A thread at home has that policy already, and the kernel does not say who set it.

**Not fixed.** `SCHED_RESET_ON_FORK` could mark Nearwire's own setting, but a thread without privilege may not clear it again. Homes could do without the policy,
but it [gives Larkspur a tenth of its gain](../home-cores.md), and what is lost here is only a hint to the scheduler.

**Test.** `test_an_operators_batch_policy_stands` in `tests/placement/test_homes.py` is expected to fail.
