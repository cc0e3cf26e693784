# An heir's pipe takes its lowest free number

This was fixed by [the recall](../recall.md), and the rest of this entry is older. Only the socket itself is passed.

**Found by.** A model, as a tester of [the fix](heir_near_limit_reads_reset.md) that brought it in.

**How it shows.** With the agent frozen, a process with four numbers free is passed a socket that has shut down. Its next three files get 6, 7 and 5.

**Cause.** The guest copies the pipe while the wrapper's other descriptors hold the higher numbers.

**Why it stays.** No fix was built. The false reset that it replaces was worse.

**Test.** `tests/bugs/passing/heirs_pipe_takes_lowest_number.py`
