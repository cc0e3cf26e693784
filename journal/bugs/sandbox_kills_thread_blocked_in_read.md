# A filter for all threads killed one that was reading

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A program installed an allow-list with `SECCOMP_FILTER_FLAG_TSYNC` while another thread was blocked in `read`, and died of
`SIGSYS`.

**Cause.** That thread was still in the guest, and went on making the guest's calls.

**Fix.** Such threads are [got out first](../standing-aside.md), and make their calls again.

**Test.** `tests/bugs/sandboxes/sandbox_kills_thread_blocked_in_read.py`
