# `ss` misses a low limit on open files

**Found by.** A model, as a lead.

**How it shows.** Under `ulimit -n 200`, the reason is `not_under_nearwire`.

**Cause.** The guest takes no descriptor under such a limit, so it has no session in which to give its reason.

**Not fixed.** No cure has been built. The agent would have to find the socket's holder, and read its limit and mappings.

**Test.** `tests/bugs/monitoring/ss_misses_low_descriptor_limit.py`, which is expected to fail.
