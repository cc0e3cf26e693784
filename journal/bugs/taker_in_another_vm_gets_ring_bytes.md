# A taker in another VM was suspected of missing ring bytes

**Found by.** A model, as an independent tester of release 0.3.0, left it as a lead.

**How it showed.** It does not show.

**Cause.** None. The taker gives its own agent a pidfd, and that agent finds the channel in the holder's memory, wherever the holder runs.

**Fix.** None.

**Test.** `tests/bugs/passing/taker_in_another_vm_gets_ring_bytes.py`.
