# The agent's overrides were forgotten outside it

A model suspected it, as an independent tester, and another showed it.

**How it showed.** For an agent that got `fleet.listen` by `--set`, as the chart's does, `doctor` said that there is none. After the state folder was emptied, the runtimes no longer saw such a `containers.by_default=false`, and put containers under Nearwire.

**Cause.** `doctor` read only the file. The agent wrote `invocation.json` only as a worker started.

**Fix.** With no `--config`, `doctor` checks what the machine's running agent was started with. The agent writes that file again whenever it makes its socket again.

**Test.** `tests/bugs/containers/overrides_are_forgotten_outside_the_agent.py`
