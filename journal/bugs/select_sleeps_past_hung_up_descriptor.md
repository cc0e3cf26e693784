# `select` slept past a descriptor that had hung up

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A relay waited for its connection, and for room in a Unix socket or a terminal that had hung up. It never heard of the room.

**Cause.** The guest sleeps in a poll, which any hang-up ends. So it left such a descriptor out for the rest of the call.

**Fix.** The call now keeps the descriptor, and takes its remaining sleeps in the kernel's `select`.

**Test.** `tests/bugs/epoll/select_sleeps_past_hung_up_descriptor.py`
