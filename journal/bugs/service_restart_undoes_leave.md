# A service's restart undid a leave

A model found it, as an independent tester.

**How it showed.** After `agent leave`, restarting a service with the drop-in registered the machine again.

**Cause.** The agent took the drop-in's request for an operator's.

**Fix.** The drop-in marks its request as automatic, and an agent that has left ignores it.

**Test.** `tests/bugs/services/service_restart_undoes_leave.py`
