# An arrival at a new host missed a lost reset

**Found by.** The fleet's simulation, with fresh seeds.

**How it showed.** Four of 30,000 schedules with `--lives`, from seed 95000000, left a reader blocked after its peer had aborted in a blackout. The script then showed it on real agents.

**Cause.** A VM's idle connections are queried once after its arrival, and only if the peer's agent is known. An agent that had yet to hear from the fleet skipped them for good.

**Fix.** The check remembers the peers that it has skipped, and queries them when the fleet tells of them. Missed deaths in those schedules fell from 14 sockets to 2. Those two, in seed 95022093, were not traced. Three seeds still have a false reset, each of a next owner that is paused before it is announced.

**Test.** `tests/bugs/migration/arrival_at_new_host_misses_lost_reset.py`
