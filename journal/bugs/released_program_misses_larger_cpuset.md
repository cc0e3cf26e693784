# A released program misses a larger cpuset

**Found by.** A model read it in the code.

**How it showed.** A program had a home and went idle. An operator then gave its cpuset more cores, and it never used them.

**Cause.** The agent released its threads to the cores that they had had. Since Linux 6.2 the kernel remembers such a request, and applies it to each later cpuset.
The guest knew to ask for every core instead, but the agent did not.

**Fix.** The guest says whether its affinity was its whole cpuset. If so, the agent asks for every core too.

**Test.** `test_a_program_that_the_agent_released_follows_a_growing_cpuset` in `tests/placement/test_homes.py`.
