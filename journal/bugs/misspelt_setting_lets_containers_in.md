# A misspelt `by_default` let containers in

A model that was testing [an earlier fix](refused_configuration_keeps_containers_out.md) found it. That fix had caused it, and no release had it.

**How it showed.** The operator saved `by-default = false` or `enabled = false` under `[containers]`. The setting needs no reload, so nothing reported
the mistake. New containers were put under Nearwire with no message. Before that fix they stayed out, and the runtime named the wrong line.

**Cause.** The runtime asked the agent unless the refused file had the exact word `by_default`.

**Fix.** It does not ask if the file says anything about `containers` but `by_default = true`.

**Cost.** Any mistake in that table keeps new containers out, as it used to.

**Test.** `tests/bugs/containers/misspelt_setting_lets_containers_in.py`
