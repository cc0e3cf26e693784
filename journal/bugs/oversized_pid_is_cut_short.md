# An oversized pid was cut short

A model found it, as an independent tester of release 0.3.0. A `pid` of 2^32 + P in a request was taken for P.

**Cause.** The JSON library casts a number to its field's type.

**Fix.** `pid`, `incarnation` and `bytes` are checked against their fields' ranges.

**Test.** `tests/bugs/agent/oversized_pid_is_cut_short.py` shows it.
