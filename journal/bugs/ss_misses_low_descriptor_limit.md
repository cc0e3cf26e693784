# `ss` misses a low limit on open files

**Found by.** A model, as a lead.

**How it showed.** Under `ulimit -n 200`, the reason is `not_under_nearwire`.

**Cause.** The guest takes no descriptor under such a limit, so it has no session in which to give its reason.

**Fix.** `ss` already searches `/proc` for forked children. It now also looks at the processes whose hard limit is too low. The script used to ask the agent, which still
cannot tell. It now runs `ss`, and demands the right reason.

**Test.** `tests/bugs/monitoring/ss_misses_low_descriptor_limit.py`
