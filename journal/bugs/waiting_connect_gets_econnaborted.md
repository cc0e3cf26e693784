# A blocking connect to a crashed VM gave ECONNABORTED

A model found it, as an independent tester of release 0.3.0. Programs under Nearwire are promised ECONNRESET, which a
non-blocking connect got.

**Cause.** The guest turned the agent's abort into a reset for every call but connect.

**Fix.** It does so for connect too.

**Test.** `tests/bugs/crashes/waiting_connect_gets_econnaborted.py` shows it.
