# Without the backstop, an outside taker skips ring bytes

This bug is open.

**Found by.** A model. The manual has long given this limit, but [its script](outside_taker_skips_ring_bytes.md) ran only under the backstop.

**Cause.** No code of Nearwire's runs between the taker's `pidfd_getfd` and its read.

**Attempts.** That entry has them, and nothing new was built.

**Test.** `tests/bugs/passing/outside_taker_skips_bytes_without_backstop.py` is expected to fail.
