# Busy cores stretched the wait for an absent agent

**Found by.** A model, as it looped a new script beside other work.

**How it showed.** Calls that wait 5 s for an agent took so much longer that a step with two such waits passed the script's limit of 20 s, in 4 runs of 13.

**Cause.** The wait was counted in naps of 5 ms, so that a paused VM would spend none of it. A thread that has to queue for a core naps much longer.

**Fix.** A nap spends the time that it took, up to 100 ms. A first change had only raised the script's limit, and is undone.

**Test.** `tests/bugs/epoll/childs_use_of_set_resets_without_agent.py`, on busy cores. It passed 10 runs of 10, with 20 such scripts and 16 busy loops on 4 cores.
