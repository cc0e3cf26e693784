# Each message woke every thread of HAProxy

**Found by.** A model, as a developer, in a count of the stock shop's system calls.

**How it showed.** HAProxy called `epoll_wait` three times as often as on TCP. Without homes, a chain with it served as few as 0.72 of TCP's requests for each CPU-second.

**Cause.** A socket keeps its desk when the program moves it to another thread's epoll set. That set then listened to the desk for good, and a bell wakes every set that listens.

**Fix.** Once sets are often woken for nothing, each gives up the desks that it shares and does not own. A socket at such a desk gets its bytes by TCP, and claims a slot in its new lane if it stays.
[One wake-up for a message](../one-wake-up-for-a-message.md) has the other options and the figures.

Our first fix took a channel's lane from the agent's `Grant`, which gives none for an offered channel. Its own set then gave it up, and its sockets stayed on TCP. The script's second half shows that.

**Test.** `tests/bugs/epoll/moved_sockets_wake_every_thread.py`.
