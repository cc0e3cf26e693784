# A crash report condemns an unregistered bystander

**Found by.** A model tester, before release 0.5.0.

**How it showed.** An agent had lost its state, and got `vm remove --crashed` for one VM. Another, with no `--pid`, was healthy and had not been added again. It kept its connection at first, but its partner was reset when it was paused some seconds later.

**Cause.** The agent cannot tell which VM the name means, so `CrashMonitor::doubt_unregistered` gives up each such VM for dead. In a fleet, the VM's answers spare its connections but do not take that record back.

**Fix.** None has been tried. Adding the VM again ends the doubt. A cure would have to withdraw the record of a VM that goes on answering, as an agent with no fleet does.

**Test.** `tests/bugs/crashes/crash_report_condemns_unregistered_bystander.py`
