# A killed trial keeps a busy host on TCP for 12 s

This bug is open. It came with [the paced seals](../commands-on-a-busy-host.md), which we keep since the collapse was worse. It costs speed, and no connection.

**Found by.** A model, as tester of that change.

**How it shows.** A host has 1,500 connections and no idle core. A trial is killed 0.5 s into a turn on TCP, and all is still on TCP 12 s later. The manual says 5 s, and it took 3.5 s before.

**Cause.** `Host::follow_trial` starts the lease only after the seals, which take up to 8 s and go on after the trial has died.

**Not tried.** Start the lease at once, and have the trial renew it while it waits.

**Test.** `tests/bugs/monitoring/killed_trial_keeps_busy_host_on_tcp.py`
