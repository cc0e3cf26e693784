# A container that started while the agent was frozen was never registered

A model found it by reading.

**How it showed.** It stayed on TCP for good, and its crash would have gone unreported.

**Cause.** The runtime asked the agent which names were taken before it wrote the enrolment, and gave up when no answer came.

**Fix.** It goes on without the answer. The agent adds a number to a name that is taken.

**Test.** `test_a_container_that_starts_while_the_agent_is_frozen_is_registered_afterwards` in `tests/packaging/test_cni.py`.
