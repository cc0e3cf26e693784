# A crash report condemns an unregistered bystander

**Found by.** A model tester, before release 0.5.0.

**How it showed.** An agent had lost its state, and got `vm remove --crashed` for one VM. Another, with no `--pid`, was healthy and had not been added again. It kept its connection at first, but its partner was reset when it was paused some seconds later.

**Cause.** The agent cannot tell which VM the name means, so `CrashMonitor::doubt_unregistered` gives up each such VM for dead. In a fleet, the VM's answers spared its connections but did not take that record back.

**Fix.** The agent puts the old record back once any host has heard the VM a second or more after the report. One that is paused at the report still loses its connections. A worker that is replaced before the VM has been heard leaves the doubt in place.

**Test.** `tests/bugs/crashes/crash_report_condemns_unregistered_bystander.py`
