# A late hand-back turned a clean close into an error

**Found by.** A model tester of release 0.4.0.

**How it showed.** A client sent a job and closed. The server passed the socket on 70 s later. It then showed `POLLERR` and `EPIPE`, where TCP shows only the bytes and their end.

**Cause.** The client's kernel had forgotten the connection after `tcp_fin_timeout`, and answered the hand-back's probe with a reset.

**Fix.** A socket that has its peer's FIN and nothing to send gets no probe, since no call waits on that peer. Crash detection spares such sockets in the same way.
If the guard drops a reset for one, the next write draws another.

**What failed on the way.** With that alone the test failed 6 runs of 20 on a busy machine. The rebuilt socket acknowledged its restored FIN 40 ms later, when the guard was gone, and drew the same reset.
`TCP_QUICKACK` alone did not bring that forward, since bytes were unread. Delivering the FIN twice did, but crash detection took the second for a sign of the peer's life, as a test of the sweeps showed.
The agent now moves the window's start back before it sets that option. The kernel then acknowledges at once, and the guard drops that.

**Test.** `tests/bugs/hand_back/late_hand_back_turns_clean_close_into_error.py`
