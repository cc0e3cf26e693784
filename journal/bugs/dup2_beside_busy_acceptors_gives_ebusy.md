# A dup2 beside busy acceptors gave EBUSY

**Found by.** A run of the whole suite, in which the test of [another race](dup2_races_guests_new_descriptor.md) failed.

**How it showed.** On busy cores, 3 of 80 runs had a `dup2` onto number 896 give `EBUSY`, and 25 of 78 on busier ones. Each such call took 1.4 s. No descriptor was harmed. Release 0.3.0 kept no copy of a listener.

**Cause.** The `dup2` wakes the threads that sleep on the guest's copy of the listener at that number, and naps without the lock. Others came
to the same copy meanwhile, or made a new one there. After 1,000 tries it gave up. With 64 accepting threads that happened in every run.

**Fix.** A thread that dislodges acceptors names its number until its call ends, and no `accept` begins there. One whose copy would have that
number uses the listener's own. If that is the number, as at the close of a listener with no copy, it waits. With 8 threads the slowest
`dup2` of a run fell from 98 to 156 ms to under 4 ms.

**Test.** `tests/bugs/descriptors/dup2_races_guests_new_descriptor.py`. For a while it went on after `EBUSY`. It now has its first, strict form again, and
then repeats that with 64 threads.
