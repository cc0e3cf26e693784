# Each departure could leave a whole pool outside the budget

**Found by.** A model, as an independent tester.

**How it showed.** After 40 migrations that each left one byte unread, a server mapped 70 MiB with a budget of 16.

**Cause.** A departure freed nothing of a channel's pool, to save time, and a reader keeps the channel until it has read.

**Fix.** It frees the empty blocks of each channel that has unread bytes. One byte now keeps 36 KiB, which [the budget
counts](new_worker_forgets_ended_channels.md).

**Test.** `tests/bugs/memory/departures_leave_empty_pools.py`
