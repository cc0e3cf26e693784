# A wait that began with no rings writes past its count

This bug is open. It is what remains of [a wider bug](epoll_wait_writes_past_its_count.md).

**Found by.** A model, by reading its own fix. Another wrote the script, in which each of five waits changed one entry past its count.

**Cause.** Such a wait is the program's own call, so the kernel puts the guest's bell in the program's array.

**Why it stays.** No fix was built. The entry's old content is gone by the time that the guest runs, so every wait of every program would have to leave the direct path.

**Test.** `tests/bugs/epoll/early_wait_writes_past_its_count.py`
