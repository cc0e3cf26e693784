# A thread in epoll_wait was deaf after another met EMFILE

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** The process had forked. One thread met `EMFILE`, the socket later returned to rings, and a sleeper never heard of
its bytes. A `poll` on the set heard up to 1 s late.

**Cause.** The guest gave up the private set in which the thread slept. The kernel keeps a closed file for its sleeper, and the later
bells went to a new set.

**Fix.** The sleepers are woken first, and go on in the program's set. If one has not left within 100 ms, the private set stays.

**Test.** `tests/bugs/epoll/epoll_sleeper_is_deaf_after_emfile.py`.
