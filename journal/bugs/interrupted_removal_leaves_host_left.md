# An interrupted removal kept every VM out

A model found it, as an independent tester.

**How it showed.** The package's removal was stopped, and the package installed again. The agent ran, but registered no container.

**Cause.** The removal's `agent leave` was stored like an operator's, and only a finished removal cleared it.

**Fix.** The removal marks its leave, and the next worker undoes such a one. That also registers the namespaces that `vm add` had given. An operator's earlier leave stays. `postinst` starts the agent after an aborted removal too.

**Test.** `tests/bugs/upgrades/interrupted_removal_leaves_host_left.py`
