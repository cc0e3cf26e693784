# A package upgrade left the old agent running

A model found it, as an independent tester of release 0.3.0. dpkg replaced an unedited agent.toml, the running 0.2.0
refused its new keys, and apt reported success.

**Cause.** The shipped file spelt out every default, and the package ignored a failed reload.

**Fix.** Every shipped key is commented out. If a reload fails although the new program accepts the file, the package
restarts the agent. From this release on, the new program is the judge anyway. See [reloads](../reloads.md).

**Test.** `tests/bugs/upgrades/package_upgrade_leaves_old_agent.py` shows it.
