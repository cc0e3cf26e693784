# A lingering close under a short call stalled every thread

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** A thread closed a socket with a linger of 6 s while another's read was waiting for a page. A third
thread's `socket` then took 6 s.

**Cause.** The close was put off until the read was over, and was then made while the socket's news was delivered, under the
process's lock.

**Fix.** A short call that finds a chore counts itself as a user until the news has been delivered. It is then the last user,
and closes the socket with no lock held. On TCP too, the linger falls to the last call.

The first version did only that, and the tester's case still failed. Its read took the slow path, for which the close is put
off in the same way. Such a call now ends that delay while it is still a user, and the test has both kinds of read.

**Test.** `tests/bugs/descriptors/lingering_close_under_short_call_stalls_threads.py`.
