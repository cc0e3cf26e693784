# A long write hid a reset from a forked child

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A parent's long send returned short at a reset, and the child that was to read the answer got an end of file.

**Cause.** The guest made the write in steps. The last step took the error from the kernel's socket, and kept it in the parent's memory.

**Fix.** A write that has sent bytes makes no further step on a socket that has hung up, so the error stays in the kernel. A reset
can still arrive between that look and the step, and no send leaves the error alone then. So on a shared socket the step is made under a
mark, and leaves the error that it takes in another. A holder that reads 0 looks for both. One outside Nearwire cannot, and gets
[another error](write_under_way_hides_reset_from_outside_reader.md). A read with `MSG_WAITALL` makes no step on an empty queue.

**Test.** `tests/bugs/fork_and_exec/long_write_hides_reset_from_child.py`, and the differential cases `Ending.InALongWriteLeavesTheErrorToAChildForkedEarlier`
and `StoppedWrite.LeavesAResetToAChildForkedEarlier`.
