# `epoll_wait` returned one of the guest's own events

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** Near its descriptor limit, a threaded server got an event whose data it had never registered.

**Cause.** Waking a sleeper put the process's bell in a set that was recorded as having none. The bell stayed there when the set went back to the direct path, where nothing sifts events.

**Fix.** A wake-up rings only a bell that the set is known to have. Sleepers on other sets [look again by themselves](rearm_near_descriptor_limit_wakes_no_one.md).

**Test.** `tests/bugs/epoll/epoll_returns_nearwires_own_event.py`
