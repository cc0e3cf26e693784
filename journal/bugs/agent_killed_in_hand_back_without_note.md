# A hand-back with no note did not outlive its worker

**Found by.** A model, which read it in the code.

**How it showed.** The state folder was full, and the worker was killed in the few milliseconds of a hand-back. After 5 s the holders got `ECONNRESET`.

**Cause.** The socket was in pieces, and only the dead worker's memory had its queues.

**Fix.** A note that the state folder cannot take goes to a tmpfs, which the supervisor holds and mounts nowhere. A successor looks in both. A note is in
one place at a time, so there is never an older copy to go back to. Notes do not always go there, since the state folder also outlives the supervisor.
`/dev/shm` would need no supervisor, but any user could take the name first, and a killed agent would leave programs' bytes there.

**What is left.** The fault remains under a running supervisor of an earlier release, until the agent is restarted, and where the agent may not call `fsmount`.
A connection is also lost if the VM's nftables are flushed between the kill and the successor's start, since the socket may then have acknowledged bytes that
the note lacks. By the code, so is one whose VM is removed in those milliseconds. Each gives an error.

**Test.** Its script [went with the hand-back](../recall-tests-of-hands.md).
