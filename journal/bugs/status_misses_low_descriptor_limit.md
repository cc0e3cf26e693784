# `status` misses a low limit on open files

**Found by.** A tester, a model, as what is left of [the same fault in `ss`](ss_misses_low_descriptor_limit.md).

**How it shows.** Under `ulimit -n 200`, the agent's reason is `not_under_nearwire`.

**Cause.** The guest has no session, and only `ss` searches `/proc` for the socket's holder.

**Not fixed.** We only reasoned. The agent would have to search the machine's processes at each reading of each VM that has a plain program.

**Test.** `tests/bugs/monitoring/status_misses_low_descriptor_limit.py`
