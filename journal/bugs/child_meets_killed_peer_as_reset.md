# A child meets a killed peer as a reset

This bug is open. Release 0.5.0 does not have it.

**Found by.** The generated sequences, when they first ran against [the recall](../recall.md).

**How it shows.** A peer is killed with nothing unread. The first write of a forked child fails, where TCP takes it and fails the second. A `poll` shows a hang-up as early. No byte is lost.

**Cause.** The peer's socket resets on close during a run. The holder that has the ring shows that as a FIN, but the kernel's socket is closed for every other.

**Why it stays.** That reset is what keeps a killed writer's FIN from passing its ring, and to switch it on only while bytes are unread would cost two calls a message.
A mark could tell another guest what the reset stands for, but only if the first holder makes a call before it. We have not built that.

**Test.** `tests/bugs/fork_and_exec/child_meets_killed_peer_as_reset.py`
