# A deleted registration, or a twin, showed a hand-back as a hang-up

**Found by.** A model.

**How it showed.** A waiter that was held up as it left the kernel reported errors for 11 of 20 healthy connections.

**Cause.** [The earlier fix](waiter_sees_hand_back_as_hang_up.md) asked again only about the one watch with that data.

**Fix.** Every registration with that data is asked again, and the event stands only if it could be true of one. A set counts the watches of such sockets that have gone, so that an event with no watch
is dropped only if one went during that very call.

A first version suspected only sockets that may be shared. A sole holder's is not until its hand-back has ended, and a twin still gave a false error in 6 to 9 of 100 tries.

**What is left.** A one-shot twin may have spent its shot, so its event stands. A process with no watch for the socket still sees the hang-up.

**Test.** `tests/bugs/hand_back/deleted_watch_shows_hand_back_as_hang_up.py`, and `twin_shows_hand_back_as_hang_up.py` beside it.
