# A close with no room for its recall stalled, and then reset

Models, working as testers of the draft of 0.6.0, found it in three ways.

**How it showed.** A write succeeded, the close blocked for 5 s, and the reader got a part of the bytes and a reset. It took a cgroup or a machine
that was short of TCP's memory, or a client with a window of 2 KiB, a server without privileges and a frozen agent.

**Cause.** A ring is sized by the send buffer, which reserves no memory. Tiny packets also cost 2.75 times their bytes, where 1.6 were allowed for.
The guest gave up after 5 s, even while the recall made progress.

**Fix.** A ring's share of the buffer follows the size of the peer's packets. A close or an exit without room leaves the rest in the ring for
its reader. Other calls wait for as long as the kernel has bytes to deliver. See ../closing.md, which has the one case that still resets.

**Test.** `tests/bugs/sockets/close_without_room_resets.py`.
