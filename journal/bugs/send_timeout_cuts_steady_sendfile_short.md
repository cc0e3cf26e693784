# A send timeout cuts short a sendfile that is making progress

**Found by.** A model, while testing the system as an independent tester.

**How it showed.** A process with two threads sent 200 MiB by one blocking `sendfile`, with an `SO_SNDTIMEO` of 2 s, to a reader that never paused for long.
Plain TCP sent it all. On rings the call returned half after 2 s. One thread is enough if the socket has unread ring bytes, and then a `splice` of a large pipe is cut short too.

**Promise broken.** Unmodified programs see the results and error codes of plain TCP.

**Cause.** The kernel makes a `sendfile` or a `splice` as one send for every 16 pages, and each has the whole timeout. The guest's steps share one deadline, as is right for a `write`.

**Fix.** `wait_for_kernel` starts the deadline again whenever a `sendfile` or a `splice` has moved another 64 KiB. That costs no system call.

**Test.** `tests/bugs/sockets/send_timeout_cuts_steady_sendfile_short.py`
