# A reset that was lost in a migration's blackout left a reader waiting for ever

A model found it, as an independent tester of release 0.3.0. The peer closed on unread bytes meanwhile, and the reader
had no keepalive. Plain TCP does the same.

**Cause.** A reset is sent once.

**Not fixed.** For a while a VM that arrived had a keepalive sent on each connection, which drew the reset again. That
[reset sound connections](arrival_resets_server_behind_dnat.md), which is worse, and was taken out. A cure should ask only
where the peer is known to have reset the connection.

**Test.** `tests/bugs/load/lost_reset_hangs_reader.py` shows it, and is marked as open.
