# A one-shot fired in both parent and child

**Found by.** A model, with random programs on shared epoll sets.

**How it showed.** An armed one-shot had unread ring bytes at a fork. The child's wait got its event, and then the parent's did too.

**Cause.** The child had the bytes handed back, but went on to its wait before that had given the watch to the kernel. So the guest reported it, and the
kernel's registration stayed armed.

**Fix.** A process that joins a set handles its notices after the hand-backs.

**Test.** The case `SharedEpoll.OneShotOnOldBytesFiresInOneProcess`.
