# A pause lengthened poll's timeout

**Found by.** A model, as an independent tester of release 0.4.0. Release 0.3.0 has it too.

**How it showed.** A `poll` of 3 s on a listener and a pipe was stopped for 3 s. It returned after 6 s, and the kernel's after 3.3 s.

**Cause.** The guest slept in `ppoll`, which the kernel resumes with the time that was left at the stop. It resumes `poll` with its old end.

**Fix.** A `poll` of 50 ms or more sleeps in `poll`. A shorter one keeps its precision, and a stop can delay it by under 50 ms.

**Test.** `tests/bugs/epoll/pause_lengthens_polls_timeout.py`.
