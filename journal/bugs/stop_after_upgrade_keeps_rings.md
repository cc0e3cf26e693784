# After the package's upgrade from 0.4.0 by a reload, SIGINT (`systemctl stop`) leaves connections on their rings

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** docs/agent.md: "SIGINT and systemctl stop nearwire send all connections to TCP at once".

**How it shows.** Two seconds after the stop, a busy connection sends 3 packets in 3 s, against 2,722 in the control. The package's `prerm` relies on
that stop before it detaches the backstop and goes back to 0.4.0.

**Cause.** The supervisor of 0.4.0 stays after a reload, and passes any stop on as SIGTERM (its supervisor.cpp:248). `await_signal` in
src/agent/daemon/worker.cpp takes that for a restart.

**Runs.** The bug showed in each of the tester's runs. Control (no earlier release): right. Plain TCP does not apply.

**Fix.** A supervisor's briefing says that it passes `SIGINT` on. Under one that does not say so, the worker takes `SIGTERM` for a stop, as 0.4.0 did.

**Cost.** The first restart after such an upgrade sends connections to TCP and back.

**Test.** `tests/bugs/upgrades/stop_after_upgrade_keeps_rings.py`

The cure was deleted once, as code that served only a running 0.4.0. A model that tested the change showed that such a supervisor outlives the reload to 0.5.0, so a host of 0.5.0 can have one. It is back.
