# A blocking splice into a socket waits though the kernel would take it

**Found by.** A model, while testing the system as an independent tester.

**How it showed.** A socket had an unread ring byte, and a send buffer that was too full for `POLLOUT` but not full. A `splice` of 100 bytes blocked until the peer read.
So did one from a pipe at its end, which has nothing to send. On plain TCP both returned at once. A peer that waits for this end first would hang with it.

**Promise broken.** Unmodified programs see the results and error codes of plain TCP. A socket takes at least as many unread bytes as TCP's would.

**Cause.** A `splice` cannot be told not to sleep, and must not while bytes may have to be handed back. So `Pipe::sure_room` allows it nothing unless the socket
polls as writable, and the guest does not notice that the pipe has ended.

**Fix.** None, and the bug is open. The room could be worked out from `SO_MEMINFO`, but the kernel charges each piece an overhead that the guest cannot know.
Too high a guess would sleep in the kernel with the turn held, and stall a hand-back. A hand-back before the call would make it fail while the agent is away.
Giving 0 at once for an empty pipe with no writer would cure only the second case.

**Test.** `tests/bugs/record/splice_waits_for_room_it_does_not_need.py`
