# A child's search for descriptors ended its parent's rings

**Found by.** A model, as an independent tester of release 0.4.0. Another traced it.

**How it showed.** Each of HAProxy's external checks left some connections on TCP for good: 54 of 330 after four checks. Under release 0.3.0 they came back.

**Cause.** The forked checker polls every descriptor for no events, to learn which to close. That counted as a use of its parent's epoll set, so it
had the unread bytes of that set's sockets handed back, one after another. The first guess blamed the closes, which a trace refuted.

**Fix.** A poll uses a set only if it asks whether that is readable.

**Test.** `tests/bugs/descriptors/childs_search_for_descriptors_ends_rings.py`.
