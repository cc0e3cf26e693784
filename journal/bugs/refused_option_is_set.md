# An option gave `ENOBUFS`, and was set all the same

**Found by.** A model.

**How it showed.** With the agent frozen and ring bytes unread, setting `SO_RCVLOWAT` failed after 5 s. `getsockopt` then showed the new value.

**Cause.** The call was made before the hand-back, so that a bad one would leave the socket on rings.

**Fix.** A spare socket tells whether the call is bad, and a good one is made after the hand-back. Putting the old value back was the other way, but not every option can be read.
An option that works only on a connected socket is still set first.

**Test.** None since [the recall](../recall-tests-of-sockets.md).
