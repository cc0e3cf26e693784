# A splice changed the send timeout

A model found it while reviewing release 0.3.0.

**How it showed.** It was found by reading. Another holder could see a `SO_SNDTIMEO` of one tick or get `EAGAIN`, and a
kill left the option set.

**Cause.** A splice into a blocking socket cannot be told not to sleep, so the guest set the shortest timeout around it.

**Fix.** No option is changed. While the guest has unread bytes, it waits for room by `poll`, and then splices no more
than is sure to fit.

**Test.** `Splice.ToASlowSocketWithUnreadBytesLeavesItsTimeoutAlone` checks the bytes and the option. It cannot fail on
release 0.3.0, where only another process could see the change.
