# `fleet.listen` was checked neither by a reload nor by `doctor`

A model found both, as an independent tester.

**How it showed.** `doctor` said "in a fleet" and "1 of 1 hosts answer" of an agent that had never been reloaded, and crashes gave no error. And a
reload took up an address that the host lacked. The agent could then send nothing, and reset a connection whose peer was only paused.

**Cause.** `doctor` never compared the file with the agent. The agent binds its address freely, since it may start before the network.

**Fix.** `doctor` compares them, and tries the address. So does a reload that changes it.

**Test.** `tests/bugs/agent/fleet_listen_is_never_checked.py`
