# A name that was not UTF-8 killed the agent

A model found it, as an independent tester of release 0.3.0. One discovered namespace with a Latin-1 name made every
worker die as it started.

**Cause.** The VM was entered, and then no record could be written as JSON.

**Fix.** Such a name is refused before anything changes.

**Test.** `tests/bugs/agent/latin1_namespace_name_kills_agent.py` shows it.

While the script runs, that name is in the machine's list of mounts. Another test once failed as it read the list as UTF-8. The tests now accept any bytes there.
