# A send that waited had its time stamp too early

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** It was found by reading: a blocking send with a control message was made as several calls, and only
the first had the message.

**Cause.** No write could sleep in the kernel while its socket had a slot.

**Fix.** A control message pins the socket, and a socket with no unread ring bytes makes the program's own call. With
such bytes it is still split, and the control messages go with the last byte, after an empty send has checked them. One
that a signal or a timeout cuts short then has no stamp. `MSG_OOB` was suspected too, but the kernel itself moves the urgent mark each time
that a send waits.

**Test.** `Writing.ASendThatWaitsIsStampedAtItsLastByte` and `Writing.ASendThatWaitsOnUnreadBytesIsStampedAtItsLastByte`.
