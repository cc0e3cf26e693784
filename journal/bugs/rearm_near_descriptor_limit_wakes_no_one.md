# Arming a one-shot near the descriptor limit woke nobody

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A threaded server had 900 of 1,024 descriptors and an unread request. One thread slept in `epoll_wait`, another armed the connection, and the sleeper never woke.

**Cause.** Near the limit the guest closes its bells, although unread bytes remain that the kernel lacks. Nothing else could wake a sleeper for them.

**Fix.** While such bytes remain, no set takes the direct path. A thread of a threaded process then sleeps for 10 ms at most on a set that has no bell, in `epoll_wait`, `poll` and `select`.
Threads that were asleep already are evicted first. Keeping the bells would have been simpler, but the program may need every number.

A stress test of this fix found an older fault. An eviction's bell is level-triggered, and a wait with room for one event asked again 1,024 times under the set's lock.
That kept the evicted threads from the lock, and a pool of 32 stood still for over 40 s. A wait now stops at the bell's second coming, and stands back while an eviction lasts.

**Test.** `tests/bugs/epoll/rearm_near_descriptor_limit_wakes_no_one.py`
