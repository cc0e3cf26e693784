# Two settings silently meant something else

A model found it, as an outside tester of 0.4.0, by typing 50 files as an operator might. `tcp.vms` took `"db, cache"`, `"db "` and `"shop/*"` for names,
so the VMs that were meant stayed on rings. `tcp.ports = ["80:8080"]` sent 8,001 ports to TCP.

**Cause.** Any text was a name, and a colon made a range, as it does for iptables. The manual showed only the dash.

**Fix.** These are refused with their line and the right form. So is a bare IPv6 address in `fleet.peers`, whose refusal did not mention brackets.
We weighed splitting at commas and trimming. A VM may really be called `db, cache`, so that would be another guess. `agent tcp --vm` still takes any
name, since it says at once if no VM has it.

**Cost.** A file with one of these forms now stops the agent from starting or reloading. The changelog has the upgrade step.

**Test.** `tests/bugs/agent/switches_mean_something_else.py`. `Settings.PortsMayComeInRanges` used the colon, and now demands its refusal.
