# A bad key file ended the agent at a reload

A model found it, as an independent tester of release 0.3.0. A new fleet key with mode 644 and a reload left the host
with no worker, which reset a connection that needed a hand-back.

**Cause.** The check before a reload read only the TOML, and the fall-back kept the key's path, not the key.

**Fix.** The check reads the key too, and each worker leaves the next its key and its resolved addresses. See
[reloads](../reloads.md).

**Test.** `tests/bugs/agent/reload_with_bad_key_file_kills_agent.py` shows it.
