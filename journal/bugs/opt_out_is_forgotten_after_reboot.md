# A reboot undid `containers.by_default=false`

A model found it, as an independent tester.

**How it showed.** With the setting given by `--set`, as the chart gives it, containers that started before the agent after a reboot were put under Nearwire.

**Cause.** The runtime knew the agent's arguments only from a file in `/run`.

**Fix.** Such an agent also leaves a file in `/var/lib/nearwire/opted-out`, which the runtime heeds until an agent has published its arguments. The chart mounts that folder.

**Test.** `tests/bugs/containers/opt_out_is_forgotten_after_reboot.py`
