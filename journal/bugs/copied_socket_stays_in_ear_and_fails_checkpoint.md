# A copied socket stayed in the guest's epoll set, and failed a checkpoint

**Found by.** A model, as an independent tester.

**How it showed.** A server moved a connection on rings to another descriptor, forked a child for it and closed its own. CRIU then failed with "Dump eventpoll failed".

**Cause.** The guest had registered the socket under its first number, and deleted it by the second. CRIU refuses a registration whose file the process no longer has.

**Fix.** The registration moves when the socket's number does.

**Test.** `tests/bugs/migration/copied_socket_stays_in_ear_and_fails_checkpoint.py`
