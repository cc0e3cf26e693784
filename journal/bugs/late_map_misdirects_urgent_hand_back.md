# A map that comes in a hand-back with an urgent byte gives its bytes to the peer

This bug is open.

**Found by.** A model, as what [the fix for large hand-backs](late_map_misdirects_large_hand_back.md) leaves.

**Cause.** The agent still refills a socket by `send` beside an urgent byte. By reading, it also does so for a send queue, where made-up segments are dropped, and if the machine's first map is made at that very moment.

**Attempts.** None was built. An urgent byte would take up to three short segments, which crash detection could not tell from a peer's. No segment can refill a send queue.

**Test.** `tests/bugs/networks/late_map_misdirects_urgent_hand_back.py` is expected to fail.
