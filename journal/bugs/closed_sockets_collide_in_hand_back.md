# Hand-backs of closed sockets collided

**Found by.** A model, as an independent tester.

**How it showed.** Several workers passed on sockets that were shut down both ways, each with a last message unread. Some got `ECONNABORTED`.

**Cause.** A closed socket is rebuilt towards port 9 of its peer, since its own flow may be in use again. That is one flow for all the
connections from one client to one listener, and a second `connect` on it fails.

**Fix.** The second waits and tries again, as the first needs the flow for about a millisecond. A lock would not cover a socket that a killed
worker has left there. A port for each socket could be some real connection's, whose packets the guard would drop.

**Test.** `tests/bugs/hand_back/closed_sockets_collide_in_hand_back.py`.
