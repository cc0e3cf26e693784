# A container was registered after `agent leave`

A model saw it, as an independent tester.

**Cause.** The command stopped the agent's own search for containers, but not their runtime's requests.

**Fix.** The agent accepts such a request and does nothing, so the container starts on TCP. Its file registers it when the leave is undone.

**Test.** `tests/bugs/containers/container_is_registered_after_leave.py`
