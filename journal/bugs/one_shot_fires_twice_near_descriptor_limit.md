# A one-shot fired twice near the descriptor limit

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A pool of threads relied on `EPOLLONESHOT`, while its count of descriptors kept rising to 900 of 1,024. Now and then two threads had one connection at once.

**Cause.** The set had given up its private set of bells. So one thread took the kernel's event outside the set's lock, while another reported the same watch for its unread bytes.

**Fix.** Threads now sleep in a `ppoll` of such a set, which takes no event and needs no descriptor. They take its events under the lock.

**Test.** `tests/bugs/epoll/one_shot_fires_twice_near_descriptor_limit.py`. A first version let 32 threads race, and never showed the bug in ten seconds. This one holds the sleeper up with a tracer.
