# A crash during the agent's restart read as an end of file

Release 0.5.0 does not have it.

**Found by.** An outside soak, once in 90 s. It killed the agent, and crashed a VM 80 ms later.

**How it showed.** The VM's next run answered a probe with a reset, and the partner read a clean end of file.

**Cause.** A guest takes a reset for a killed peer's FIN unless the channel says that the VM has crashed. Only a worker that holds the channel said so, and a successor adopts none whose process is dead.

**Fix.** There are two parts, and the script has a case for each.

- The successor gives that notice through the keeper's mappings, for each VM whose `--pid` has ended or whose namespace is gone. It does so before it restores the VMs' crash detection, and again at each later end.
- A crash may be reported only after the keeper has gone. So the successor also looks at each survivor's socket as it seals. If the dead peer's reset has not come by then, a later one stays a reset.

**A wrong guess.** The first version gave the notice only when the monitor named the VM. But the monitor rules on stored addresses as soon as it starts, before it has been given any VM.

**What it costs.** A container that is killed and removed between two workers gives a late reader a reset in place of an end of file.

**What is left,** by reasoning only. If the supervisor has died too there is no keeper, and a probe's reset can then come before the seal.

**Test.** `tests/bugs/crashes/crash_in_agents_restart_reads_as_end_of_file.py`
