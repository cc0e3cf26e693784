# `containers.by_default` was ignored from `--set` and the chart

A model found it, as an independent tester of release 0.3.0. Containers that had not asked were put under Nearwire.

**Cause.** The runtime read /etc/nearwire/agent.toml, and never the agent's options.

**Fix.** The agent writes its options to invocation.json in the state folder, and the runtime reads the settings as the
agent would.

**Test.** `tests/bugs/containers/by_default_setting_is_ignored_from_set_and_the_chart.py` shows it.
