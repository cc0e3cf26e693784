# An old segment could reset a connection during its hand-back

**Found by.** A model, which read it in the code. It was never seen in use.

**How it showed.** A test sent a segment past the guard while the receive queue was being refilled. The hand-back failed, and reset the connection.

**Cause.** The socket's sequence numbers are wound back then, so it takes an old retransmission for new bytes. The agent noticed, and gave up.

**Fix.** It builds the socket again from the image. The guard has stopped the acknowledgement, so the peer knows nothing of it.

**Test.** `TakeOver.AnOldSegmentThatLandsInTheRefillCostsNoConnection` in `tests/sockets/take_over_test.cpp`.
