# A reload stopped the news of a dead host's VM

A model found it, as an independent tester of release 0.3.0. An agent that had been away never learnt of the VM, though
another knew it.

**Cause.** Only a silent host's watchers passed its records on, and a new worker watches no host that it has never
reached.

**Fix.** Every host passes them on, unless over four hosts are silent.

**Test.** `tests/bugs/crashes/reload_stops_news_of_dead_host.py` shows it.
