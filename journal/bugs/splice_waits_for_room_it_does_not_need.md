# A blocking splice into a socket waits though the kernel would take it

**Found by.** A model, while testing the system as an independent tester.

**How it showed.** A socket had an unread ring byte, and a send buffer that was too full for `POLLOUT` but not full. A `splice` of 100 bytes blocked until the peer read.
So did one from a pipe at its end, which has nothing to send. On plain TCP both returned at once. A peer that waits for this end first would hang with it.

**Promise broken.** Unmodified programs see the results and error codes of plain TCP. A socket takes at least as many unread bytes as TCP's would.

**Cause.** A `splice` cannot be told not to sleep, and must not while bytes may have to be handed back. So `Pipe::sure_room` allows it nothing unless the socket
polls as writable, and the guest does not notice that the pipe has ended.

**Fix.** A blocking `splice` that would pass two thirds of the send buffer has the unread bytes handed back, and is then the kernel's own call. If the agent does not do that in a second,
the call waits as before. An empty pipe with no writer gives 0 at once.

A first version made the call again from the top after the hand-back. A differential case replaced the pipe meanwhile, and the other pipe's bytes were sent. The pipe now stays borrowed throughout.

**Test.** `tests/bugs/sockets/splice_waits_for_room_it_does_not_need.py`
