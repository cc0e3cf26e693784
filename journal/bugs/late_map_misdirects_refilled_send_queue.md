# A map that comes in a hand-back gives the send queue's bytes to the peer

[The recall](../recall.md) has removed the hand-back, and this bug with it.

**Found by.** A model, as what [the fix for urgent bytes](late_map_misdirects_urgent_hand_back.md) leaves.

**How it shows.** A server has written more than its client has room for. A redirecting map takes both sockets in the middle of a hand-back, and the client reads the last bytes before earlier ones.

**Cause.** Only a `send` can refill a send queue, and a map's program gets every `send`. By reading, a receive queue is refilled so too where made-up segments are dropped, and if the machine's first map is made at that very moment.

**Attempt.** A socket can have only one program for sends. So [we built](../alternatives/remaining-faults/README.md) a map of the agent's own, which held the socket during the refill and passed everything.
On Linux 7.3 the script passed, and so did the tests of hand-backs. On Debian's 6.1, 4 of 36 cases failed with no other map involved: the peer got a byte too many, or the holder's bytes were wrong. The product passes all 36 there.
The likely cause is that a socket in a map sends by pages on that kernel, which ignores the choice of queue in repair mode.
The cure would put each hand-back with unacknowledged bytes through that code on every machine that has a socket map, to close a window of microseconds. It is not in the product.

**What is left to try.** The same map on newer kernels only, where the fault would then be gone.

**Test.** None since [the recall](../recall-tests-of-sockets.md).
