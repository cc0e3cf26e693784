# A host with release 0.4.0 confirmed a pause that it did not heed

**Found by.** A tester, a model.

**How it showed.** `fleet pause` succeeded with no warning. The only other host ran 0.4.0, and reset its connections in a pause of 4 s.

**Cause.** The notice is a record, and 0.4.0 acknowledges any record.

**Fix.** An agent's answers say that it heeds pauses, in a field that 0.4.0 leaves at 0 and does not read. Only such a host counts as having confirmed.

**Test.** `tests/bugs/upgrades/old_host_confirms_pause_and_resets.py`
