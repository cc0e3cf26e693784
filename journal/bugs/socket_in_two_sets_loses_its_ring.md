# A socket in two threads' epoll sets lost its incoming ring

**Found by.** A model, as a tester of [the rule for lanes](../one-wake-up-for-a-message.md), before its release.

**How it showed.** One thread's set waited for a socket's requests, and another's for its hang-up. After a few dozen messages, all of its requests came by TCP for good.

**Cause.** A slot is in one lane, so one of the two sets always gave up its desk, and kept the ring shut. A new claim could not help.

**Fix.** A socket claims anew only once for each move to another set. From then on every set that watches it listens to its desk. That also serves a process that gets no desks for its lanes.
Only a set that waits for input changes a socket's lane.

Sparing every socket that is in two sets was not taken. HAProxy leaves a socket in its old set until the next event, so each of its moves would count.

**Test.** `tests/bugs/epoll/socket_in_two_sets_loses_its_ring.py`.
