# A fresh agent's drain leaves rings running

**Found by.** A tester, a model.

**How it showed.** An agent is killed, and comes back with no state. `drain`, `leave` and `SIGINT` succeed, but its former VMs stay on rings.

**Cause.** Recovery surveys only the VMs on record.

**Fix.** The agent reads its predecessor's store before it deletes it, and seals the channels in those VMs that bear the old key's mark. If `/run/nearwire/live` is lost too, nothing tells those channels from other agents', and they run on until `vm add`.

**Test.** `tests/bugs/agent/fresh_agents_drain_leaves_rings.py`
