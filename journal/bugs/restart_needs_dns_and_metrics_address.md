# A restart needed DNS and the address for metrics

A model found it by reading.

**How it showed.** An agent that listened at a name did not come back while the name could not be looked up, or while the metrics' address
was gone.

**Cause.** Only a worker left its addresses to the next. A new supervisor began from the settings.

**Fix.** The addresses are also kept in addresses.json in the state folder. A name that fails is taken from there, and an address for
metrics that has worked before no longer stops the start. A first start and a reload still refuse both.

**Test.** `tests/bugs/agent/restart_needs_dns_and_metrics_address.py`
