# A linked epoll change was made at once

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** The set changed before the request ahead of it had finished, and even if that failed.

**Cause.** The guest makes such a change itself. It looked at the entry's own flags, but a link is on the entry before.

**Fix.** It does so only if nothing but other changes comes before it in the batch, and the ring has never been asked to drain. That is how
libuv uses them. Otherwise the kernel makes the change, and the process moves to TCP.

**Test.** `tests/bugs/epoll/io_uring_epoll_ctl_ignores_its_link.sh`
