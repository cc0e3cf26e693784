# A child met a killed peer as a reset

Release 0.5.0 does not have this bug.

**Found by.** The generated sequences, when they first ran against [the recall](../recall.md).

**How it showed.** A peer was killed with nothing unread. The first write of a forked child failed, where TCP takes it and fails the second. A `poll` showed a hang-up as early. No byte was lost.

**Cause.** The peer's socket resets on close during a run. The holder that has the ring shows that as a FIN, but it kept that knowledge to itself.

**Fix.** That holder leaves a mark, which the others read as they begin to use the socket. It need not have made a call: a child that finds a closed socket with
the mark of ring bytes already rouses it, [for a refill](killed_writers_bytes_miss_next_holder.md). The mark alone cured only a program that is started after the kill,
because the agent took the mark of ring bytes off an empty ring at the death. It now leaves that one if the peer was killed in a run.

**It came back** when the agent began to end the survivor's run before the dead peer's reset had come. That visit saw no reset, and took the mark off. The script then failed 30 times of 80 on overloaded cores, and never in CI. The mark now stays while the reset may yet come.

**Rejected.** To reset on close only while bytes are unread would cost two calls a message. A BPF program runs before a socket's release, but may not set `SO_LINGER`.

**What stays.** The proof is in the slot, so [a holder outside Nearwire](outsider_meets_killed_peer_as_reset.md) still sees the reset. So does one whose relative with the ring has died too.

**Test.** `tests/bugs/fork_and_exec/child_meets_killed_peer_as_reset.py`
