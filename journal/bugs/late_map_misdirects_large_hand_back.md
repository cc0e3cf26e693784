# A map that comes in the middle of a large hand-back gives its bytes to the peer

**Found by.** A model, as what [the fix for small ones](late_map_misdirects_hand_back.md) leaves.

**Attempt.** We built a refill of the whole receive queue by made-up segments, and the tests of hand-backs passed. But crash detection tells a rebuilt socket by its count of segments, and took the second for a sign of its peer's life.
With 70,000 unread bytes, the error for a crashed host then took 2.6 s in one run, where the product kept its promise of 2 s. A hand-back within a crash's 1.4 s is far likelier than a map within these microseconds, so we kept to one segment.

No segment can refill a send queue. By reading, `send` is also still used beside an urgent byte, where the segment is dropped, and if the machine's first map is made at that very moment.

**Test.** `tests/bugs/networks/late_map_misdirects_large_hand_back.py`, an expected failure.
