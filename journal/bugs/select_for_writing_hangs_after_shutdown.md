# `select` for writing slept through a shutdown

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A thread that waited for room on a half-closed connection was not woken by `shutdown`.

**Cause.** While the writer was held, the guest did not ask the kernel about `POLLOUT`. The answer was then `POLLHUP`
alone, which `select` does not count, so the entry was dropped for the rest of the call.

**Fix.** The hold is deleted (../no-hold.md), and the kernel is always asked the whole question.

**Test.** `tests/bugs/epoll/select_for_writing_hangs_after_shutdown.py`.
