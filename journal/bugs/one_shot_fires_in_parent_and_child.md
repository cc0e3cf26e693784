# A one-shot fired in both parent and child

**Found by.** A model, with random programs on shared epoll sets.

**How it showed.** An armed one-shot had unread ring bytes at a fork. The child's wait got its event, and then the parent's did too. Likewise a parent
was once given a socket that its child had removed from the set.

**Cause.** The child had the bytes handed back. But each process went on to its wait while its watch was still the guest's, and so reported it without the kernel's set.

**Fix.** A process that sees a new user of its set drops the copies of bytes that have been handed back, and handles its notices before it waits. At first it did
only the second, which left one run in twenty wrong if the child had ended by then.

**Test.** The cases `SharedEpoll.OneShotOnOldBytesFiresInOneProcess` and `SharedEpoll.SocketThatAChildHasRemovedIsNotReported`.
