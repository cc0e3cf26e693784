# With the agent frozen, a receiver outside Nearwire gets a Unix socket

This was fixed by [the recall](../recall.md), and the rest of this entry is older. Only the socket itself is passed.

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A socket with unread ring bytes was passed while the agent was frozen. The receiver had no guest, and got a Unix socket
whose first read failed.

**Cause.** The bytes can reach the kernel's socket only through the agent, and the sender cannot know who will receive.

**Fix.** None was found. The other choice is to reset the connection for every holder. The wrapper fails as visibly, and costs the others
nothing. A sender that waited for the agent without limit would hang in a VM that has none.

**Test.** `tests/bugs/passing/wrapper_reaches_plain_receiver.py`.
