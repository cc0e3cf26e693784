# No error comes for a dead VM that no running agent knows

**Open.** A model found it, as an independent tester of release 0.3.0.

**How it shows.** In a fleet of two, one agent is stopped while a VM starts on the other host. That host crashes. The first agent comes back
and finds the host silent, but its programs' connections to the new VM get no error.

**Cause.** No living agent ever heard that the address belonged to the dead host.

**Why no fix was tried.** To that agent the address is like one of a machine outside Nearwire. Such a machine may be paused for a minute, and plain TCP
keeps its connections. Resetting every connection to a silent, unknown address after a host's death would break those. With a third host whose agent
runs, the news does come (`reload_stops_news_of_dead_host.py`).

**Test.** `tests/bugs/crashes/vm_unknown_to_every_running_agent.py`, which is expected to fail.
