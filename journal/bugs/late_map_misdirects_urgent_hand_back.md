# A map that came in a hand-back with an urgent byte gave its bytes to the peer

**Found by.** A model, as what [the fix for large hand-backs](late_map_misdirects_large_hand_back.md) left.

**How it showed.** The client read its own request, whose last byte was urgent.

**Cause.** The agent refilled the receive queue by `send` on each side of an urgent byte, and a map's program gets every `send`.

**Fix.** While the machine has a socket map, those bytes come in made-up segments too, and the one that holds the urgent byte points to it.
So there are as many segments as without it, and crash detection needs no change. [A send queue](late_map_misdirects_refilled_send_queue.md) is still refilled by `send`.

**Test.** None since [the recall](../recall-tests-of-sockets.md).
