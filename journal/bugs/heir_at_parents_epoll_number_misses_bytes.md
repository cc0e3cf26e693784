# An heir missed bytes if its socket had the number of its parent's epoll set

**Found by.** A model, as an independent tester.

**How it showed.** A Go server passed a connection to its next version as descriptor 4, which was its own epoll set. The heir read the later bytes and a clean
end, without those that were unread in the ring.

**Cause.** The `vfork` child asked its parent's table what its own descriptor was. It did the same for the guest's own numbers, and for the source of a copy.

**Fix.** The child finds every socket by its cookie. It takes a descriptor for a set only if the kernel agrees.

**Test.** `tests/bugs/epoll/heir_at_parents_epoll_number_misses_bytes.py`
