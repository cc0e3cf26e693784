# `epoll_wait` reported a socket after its removal and its close

**Found by.** A model, as a tester.

**How it showed.** A thread removed a socket from its set, and handed it to another thread, which closed it. A later `epoll_wait` of the first gave that socket's event, whose data may point to freed memory.
A server with four threads got four such events in 185,000 requests.

**Cause.** The kernel's registration may lag behind a removal, and the watch then absorbs its events. A wait is in the kernel without the set's lock. Another thread could free the watch after the kernel had given the event.

**Fix.** The set counts the removals that the kernel is told of late. A wait that finds the count changed drops each event whose data no registration has any more.
To drop an event of a registration that really went during the wait is right too, since the kernel could have looked a moment later.

Letting removals lag only in a process with one thread was not taken. It would cost threaded event loops two system calls for each request.

**Test.** `tests/bugs/epoll/removed_socket_is_reported_after_close.py`.
