# A long request blamed the agent

A model saw it, as an independent tester. `agent tcp` with thousands of names said that no agent answers.

**Cause.** The agent hangs up on a request of over 64 KiB.

**Fix.** The command checks the length, and names the limit.

**Test.** `tests/bugs/agent/long_request_blames_the_agent.py`
