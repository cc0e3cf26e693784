# `select` failed for a pipe that was closed under it

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A thread slept on a connection and a pipe. Another closed the pipe, and the reply then made `select` fail with `EBADF`.

**Cause.** [An earlier fix](select-fails-when-another-thread-closes.md) knew only of TCP sockets that they had been open when the call began.

**Fix.** A threaded process's `select` asks the kernel about its other descriptors once before it sleeps. Any that is closed later counts as ready, as in the kernel.

**Test.** `tests/bugs/epoll/select_gives_ebadf_for_pipe_closed_under_it.py`
