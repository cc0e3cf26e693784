# A long write hid a reset from a forked child

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A parent's long send returned short at a reset, and the child that was to read the answer got an end of file.

**Cause.** The guest made the write in steps. The last step took the error from the kernel's socket, and kept it in the parent's memory.

**Fix.** A write that has sent bytes makes no further step on a socket that has hung up, so the error stays in the kernel. A reset
that arrives in the microsecond between that look and the step is still reported by the parent's next call.

**Test.** `tests/bugs/record/long_write_hides_reset_from_child.py`, and the differential case `Ending.InALongWriteLeavesTheErrorToAChildForkedEarlier`.
