# A burst on many workers ran on one core

**Found by.** A model, as an independent tester of clients' programs.

**How it showed.** Eight lightly loaded workers shared one core as their home. When each got a request for 0.15 s of work, they took 1.19 s, against 0.33 s on TCP. Stock PostgreSQL did the same.
New threads that made a few quick queries and then computed also kept one seat for as long as they computed.

**Cause.** A thread left only at its second late turn. The agent released a silent process only if it used a fifth of a core, which six that share a core cannot, and did not look at one that had missed ten plans.

**Fix.** A thread steps out as its first late turn begins. The agent releases any process with a home or a seat that has missed a review and then uses 1 ms of CPU time. The same bursts now take 0.18 s, against 0.15 s on TCP.
[Homes that give way](../homes-that-give-way.md) has the options that failed.

**Test.** `tests/bugs/services/burst_on_many_workers_runs_on_one_core.py`, and `tests/placement/computing_test.cpp` for the agent's part and for seats.
