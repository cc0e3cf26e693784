# A hand-back with no note does not outlive its agent

This bug is open.

**Found by.** A model, which read it in the code.

**How it shows.** The state folder is full or stalled, and the worker is killed in the few milliseconds of a hand-back. After 5 s the holders get
`ECONNRESET`. The same follows if the VM's nftables are flushed between such a kill and the successor's start.

By the code, it also follows if the VM is removed in those milliseconds, since a successor drops the notes of VMs that it does not know. That was not run.

**Cause.** The socket is in pieces, and only the dead worker's memory had its queues. After a flush, the socket may have acknowledged bytes that
the note lacks.

**Why it stays.** It takes two faults, and the failure is visible. Refusing a hand-back that can have no note would give an error after one.
A second place for notes would have to be one that only root can write and that outlives the worker. The supervisor's memory is such a place, but a running supervisor is
not replaced by an upgrade, so every worker would need both ways.

**Test.** `tests/bugs/record/agent_killed_in_hand_back_without_note.py`, which is expected to fail.
`TakeOver.AGuardThatWasRemovedMeanwhileResetsBothEnds` shows the flush.
