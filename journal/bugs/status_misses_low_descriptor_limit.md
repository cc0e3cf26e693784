# `status` misses a low limit on open files

**Found by.** A tester, a model, as what is left of [the same fault in `ss`](ss_misses_low_descriptor_limit.md).

**How it shows.** Under `ulimit -n 200`, the agent's reason is `not_under_nearwire`.

**Cause.** The guest has no session, and only `ss` searches `/proc` for the socket's holder.

**Fix.** A reading of a VM that has sent on TCP now looks for such guests too. We had first reasoned that this would take a search of the machine for each VM. But one search serves them all for 10 s, or for 250 ms when an operator asks,
and it only reads each process's limit. A copy of that loop took 2 to 13 ms of CPU time for 3,000 processes, in five runs. A process can hold up the reading of its mappings, so each VM's errand reads only its own.

**Test.** `tests/bugs/monitoring/status_misses_low_descriptor_limit.py`
