# A filter for all threads killed those in other waits

**Found by.** A model, while fixing a related fault.

**How it showed.** The same as [for `read`](sandbox_kills_thread_blocked_in_read.md), with `poll`, `pselect`, `epoll_wait`, `recvmsg` and `accept`, in
threads that block every signal.

**Cause.** The same.

**Fix.** The same. None of those calls gives `EINTR`.

**Test.** `tests/bugs/sandboxes/sandbox_kills_threads_in_other_waits.py`
