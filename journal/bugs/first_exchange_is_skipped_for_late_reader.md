# The first exchange was skipped for a late reader

**Found by.** A model, as an independent tester.

**How it showed.** With `tcp.first_exchange`, a client made 2,000 small writes before its server's first call. Its later bytes went by ring, though none had come back.

**Cause.** Only a claim looked at the setting. A socket whose peer has not signed after 1,536 calls is offered to the agent.

**Fix.** An offer looks at the setting too, and goes by the kernel's counts.

**Test.** `tests/bugs/networks/first_exchange_is_skipped_for_late_reader.py`
