# A widened send buffer raises an edge

This bug is open.

**Found by.** Generated sequences, [in 3 of 3,630](../testing-the-claims.md#what-was-seen-and-left).

**How it shows.** An edge-triggered watch for writing gets one more `EPOLLOUT` than on TCP, after a write of some tens of kilobytes. The event is true, since the socket is writable.

**Cause.** A ring holds no more than its socket's send buffer takes, so the guest enlarges that buffer for a large write. The kernel wakes a socket's watchers at every `SO_SNDBUF`, whether or not any has lacked room.
In the script the buffer goes from 69,120 to 209,720 bytes. A small write changes neither the buffer nor the events.

**Why it stays.** We weighed these by reading, and built none.

| Option | Why not |
|---|---|
| Take the watch out during the change | Putting it back raises the same edge |
| Widen as the socket takes its slot | Most watches are older than the slot, and every connection would pay five calls |
| Never widen, and spill | Large answers would leave their rings |
| Swallow the edge, as [a recall's echo](../../src/guest/socket/echo.hpp) is | The kernel merges it with any edge that is pending, such as that of an `EPOLL_CTL_MOD` before the write. A mistake would hang a correct program, which an extra edge cannot |

**Test.** `tests/bugs/epoll/widened_buffer_raises_an_edge.py`
