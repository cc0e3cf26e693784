# An epoll set that an outside program passes on hears nothing

**Found by.** A model, which looked for holes in its own fix.

**How it showed.** A set went through `exec` to a program outside Nearwire, which passed it to another process, closed it and lived on.
The other waited on it, and missed ring bytes of a socket that it did not hold.

**Cause.** Only that program and the descendants that `/proc` lists are examined. An orphan is missed too.

**Fix.** None, and the bug is open. The only sure rule is TCP for every set that has gone through `exec`. That would take all of Erlang
off rings, whose helper inherits its set and closes it.

**Test.** `tests/bugs/epoll/epoll_set_passed_on_by_heir_hears_nothing.py`.
