# A reload ignored a new `discovery.tenant`

A model found it, as an independent tester of release 0.3.0. Namespaces that were already discovered kept the old
tenant.

**Cause.** They were restored from their rows, and discovery leaves a known VM alone.

**Fix.** A new worker removes the discovered VMs of another tenant, and discovery finds them again. One that has
departed keeps its row.

**Test.** `tests/bugs/agent/reload_ignores_discovery_tenant.py` shows it.
