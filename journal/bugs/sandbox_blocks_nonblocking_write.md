# A filter made a non-blocking write sleep

**Found by.** A model, as an independent tester of the front end's fixes.

**How it showed.** A large non-blocking write hung if another thread installed a filter while it copied. [Finishing cut calls](../standing-aside.md) had brought this.

**Cause.** Its short count was taken for a cut.

**Fix.** A call that may not block keeps its count.

**Test.** `tests/bugs/sandboxes/sandbox_blocks_nonblocking_write.py`
