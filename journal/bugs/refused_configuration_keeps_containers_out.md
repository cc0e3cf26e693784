# A mistake in agent.toml kept new containers out of Nearwire

A model that was testing the system found it.

**How it showed.** The operator saved `budget = 512MiB`, without quotes. The reload refused the file and the agent ran on. Every container that
started from then on was left unregistered and without the library. When one was killed with bytes left to send, its partner's read did not end.

**Cause.** `before_create` parses the whole file to learn `containers.by_default`. An error in any line skipped `Bundle::adopt`.

**Fix.** If the file is refused, the runtime asks the running agent for the setting. That alone could let in a container that the operator has kept
out, since `by_default = false` counts without a reload. So the runtime does not ask if the file says
[anything about `containers`](misspelt_setting_lets_containers_in.md) but `by_default = true`.

**Cost.** While the file is wrong, each `create` makes one more call to the agent, and waits up to 5 s for one that is frozen. With no agent running,
the container stays out as before.

**Test.** `tests/bugs/containers/refused_configuration_keeps_containers_out.py`
