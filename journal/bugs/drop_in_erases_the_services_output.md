# The drop-in erased a service's output

A model found it, as an independent tester of the fixes to the drop-in. With `StandardOutput=truncate:FILE`, the file
was empty once the service had ended.

**Cause.** The fix for the unit's own `LD_PRELOAD` added a command after the stop, to remove the unit's environment
file. systemd opens the output anew for each command.

**Fix.** The drop-in has no command after the stop. A first command before the start removes the unit's last file, and
those of all units that are not running.

**Test.** `tests/bugs/services/drop_in_erases_the_services_output.py` shows it.
