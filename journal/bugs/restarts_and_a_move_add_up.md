# Restarts of an agent and a migration added up to a late error

A model found it, as an independent tester of release 0.3.0. The error came after 2.13 s.

**Cause.** Each new worker asks for 0.4 s before its first verdict. The partner's new host then reviewed its own verdict for
another 0.4 s, since nobody had been asked about the dead host lately.

**Fix.** A verdict stays under review until 2 s after the silence began, unless over four hosts are silent. While it is, an
arrival waits only for its own questions. The error comes 0.1 s after the arrival, at 1.82 s. Carrying the pressing rounds over
to a new worker was dropped: it would save 0.1 s, since the witnesses must still be asked.

**Test.** `tests/bugs/migration/restarts_and_a_move_add_up.py` shows it.
