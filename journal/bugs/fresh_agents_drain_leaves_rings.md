# A fresh agent's drain leaves rings running

**Found by.** A tester, a model.

**How it shows.** An agent is killed, and comes back with no state. `drain`, `leave` and `SIGINT` succeed, but its former VMs stay on rings.

**Cause.** Recovery surveys only the VMs on record.

**Not fixed.** No cure has been built. To seal every channel on the machine would hit other agents' too, and the key that tells them apart is lost with the state.

**Test.** `tests/bugs/agent/fresh_agents_drain_leaves_rings.py`, which is expected to fail.
