# Starting a helper reset most of 2,000 connections

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A server with unread bytes on 2,000 inheritable connections ran a program outside Nearwire, and then read `ECONNRESET` on
most of them.

**Cause.** One patience of 5 s served all the hand-backs of a call, and those that succeeded used it up too.

**Fix.** Each hand-back that ends renews the patience.

**Test.** `tests/bugs/hand_back/many_hand_backs_reset_connections.py`.
