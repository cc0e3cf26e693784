# getpeername failed during another holder's hand-back

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A child got `ENOTCONN` from `getpeername` on a healthy connection while its parent passed the socket on.

**Cause.** The agent disconnects a socket to rebuild it, and `getpeername` was not intercepted.

**Fix.** It goes through the gate, as do `getsockname`, `getsockopt`, `shutdown`, `FIONREAD` and the setting of options that the guest
passes through.

**Test.** `tests/bugs/hand_back/getpeername_fails_during_hand_back.py`.
