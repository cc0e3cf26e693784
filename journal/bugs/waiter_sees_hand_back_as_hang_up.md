# A waiter saw a hand-back as a hang-up

**Found by.** A model, as an independent tester of release 0.4.0. It did not show under release 0.3.0.

**How it showed.** One thread waited on level-triggered watches, while another gave connections with unread bytes to a command. On busy cores the waiter got
`EPOLLERR | EPOLLHUP` for 2 to 11 of 200 healthy connections.

**Cause.** The kernel gave the event while the hand-back had the socket disconnected. The waiter judged it only after the hand-back was over, and then believed it.

**Fix.** An error or a hang-up on a socket that may have had a hand-back is asked about again, whether its watch is the guest's or has become the kernel's.

**What is left.** The event still passed ([until later](deleted_watch_shows_hand_back_as_hang_up.md)) if another thread had deleted the registration by then, or if another registration has the same data. The tester's program, which
deletes at once, got 19 such events in 1,200 connections on overloaded cores. With 60 ms before each deletion it got none in 780, against 27 in 390 before the fix.

**Test.** `tests/bugs/hand_back/waiter_sees_hand_back_as_hang_up.py`.
