# A hand-back forgot the saved SYN and a pending connect

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** After a helper had inherited its sockets, a program found `TCP_SAVED_SYN` empty, and the `connect` that confirms a
non-blocking one gave `EISCONN` in place of 0.

**Cause.** A hand-back disconnects the socket and connects it again, which frees the SYN and ends the kernel's state of connecting.

**Fix.** A socket with `TCP_SAVE_SYN` stays on TCP. The guest remembers an unconfirmed connect, and gives 0 for the first after a hand-back.

**Test.** `tests/bugs/hand_back/hand_back_forgets_saved_syn_and_pending_connect.sh`.
