# A wait on an epoll set from outside misses a death while the agent is away

This bug is open. It is what remains of [a wider bug](epoll_for_errors_misses_death_with_agent_away.md).

**Found by.** A model, by reading its own fix. Another wrote the script.

**How it shows.** A set has a watch with no events. With the agent frozen, its peer is killed on unread ring bytes. A `poll` of that set sleeps on, and so does a wait on a set around it.

**Cause.** The kernel sees only a FIN, and only `epoll_wait` on the set itself wakes to look for one.

**Why it stays.** No fix was built. Each kind of outer wait would need that timer too.

**Fix.** [The recall](../recall.md). A peer that is killed in a run sends a reset, which the kernel reports to every watch.

**Test.** `tests/bugs/epoll/outer_wait_misses_death_with_agent_away.py`
