# Three cases had 150 ms to see that a socket was full

**Found by** a build of the differential cases that stalls for up to 0.3 s at random steps. No true run has failed for it.

**How it showed.** `Epoll.EdgeForRoomToWrite`, `Masks.AfterOwnShutWrWithFullBuffer` and `Writing.FullSocketPushesBackUntilThePeerReads` fill a socket, and then demand that it is not writable. After a stall it was.

**Cause.** The tests were wrong. Late acknowledgements leave some room after the last refusal, and `fill` waits 50 ms for them. On rings, a socket with 64 KiB of room [counts as writable](../../docs/architecture.md#waiting-and-flow-control) 200 ms after a refusal, by design.

**Fix.** Those three go on writing until a round after the wait takes nothing. What they assert is the same.

**Test.** With a stall of 0.3 s after the filling, all 12 runs on rings failed before. All passed afterwards, also with a stall of 1 s. The random stalls broke no other case in seven runs of the states with rings, except one whose seccomp filter forbids the stall's own call.
