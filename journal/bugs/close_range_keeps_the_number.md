# close_range returned with the number still taken

**Found by.** A model, as an independent tester of the fix in [closing under a call](../closing-under-a-call.md).

**How it showed.** Under a writing thread, the next `open` skipped the closed number.

**Cause.** It parked the descriptor, and did not wait as `close` does. By reading, it also closed some numbers twice, and another thread
could have taken one in between.

**Fix.** It closes each of the guest's files as `close` does, and only the gaps as ranges. The test still failed in 1 try of 450. The wait
could end between the word's clearing and the close, and the writer's look at `tcp_wmem` took the number for a moment. Both are fixed.

**Test.** `tests/bugs/descriptors/close_range_keeps_the_number.py`.
