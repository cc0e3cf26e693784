# A send that waited had its time stamp too early

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** It was found by reading: a blocking send with a control message was made as several calls, and only
the first had the message.

**Cause.** No write could sleep in the kernel while its socket had a slot.

**Fix.** A control message pins the socket, and a socket with no unread ring bytes makes the program's own call. With
such bytes the send is still split. `MSG_OOB` was suspected too, but the kernel itself moves the urgent mark each time
that a send waits.

**Test.** `Writing.ASendThatWaitsIsStampedAtItsLastByte`.
