# A differential case found no room in the pool

**Found by.** A run on overloaded cores, in which `Ending.BehindABacklogIsReportedOnce` failed once. The fault was the test's.

**How it showed.** Six bytes that had to go by ring went over TCP. With the agent frozen for up to 300 ms at a time, that happened in 5 of 48 runs.

**Cause.** Both directions share a pool, and the server's backlog had taken its last chunk. The case counted on the agent to grow the pool within
50 ms. No write waits for that.

**Fix.** The case waits until the pool has a free chunk, and then makes the same write and the same checks. None of 96 runs failed under the same freezes.
Writing the bytes before the backlog would have been shorter, but the server would then write on unread ring bytes, which is another case.

**Test.** That case, in `tests/differential/cases/endings.cpp`.
