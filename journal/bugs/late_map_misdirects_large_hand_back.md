# A map that comes in the middle of a large hand-back gives its bytes to the peer

**Found by.** A model, as what [the fix for small ones](late_map_misdirects_hand_back.md) leaves.

**Attempt.** We built a refill of the whole receive queue by made-up segments, and the tests of hand-backs passed. But crash detection tells a rebuilt socket by its count of segments, and took the second for a sign of its peer's life.
With 70,000 unread bytes, the error for a crashed host then took 2.6 s in one run, where the product kept its promise of 2 s.

**Fix.** Every made-up segment but the last has 60,000 bytes, which no true peer's has. Crash detection now knows a rebuilt socket by that too.
[A refill with an urgent byte](late_map_misdirects_urgent_hand_back.md) came later, and [that of a send queue](late_map_misdirects_refilled_send_queue.md) still uses `send`.

**Test.** None since [the recall](../recall-tests-of-sockets.md).
