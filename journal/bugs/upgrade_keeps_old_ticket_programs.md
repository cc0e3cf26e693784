# The upgrade from 83b94e26 kept its BPF programs, and ignored its busy programs

**Found by.** A model that tested upgrades.

**How it showed.** The old programs for tickets stayed attached until a reboot, so a write just behind a killed peer's FIN read a reset. And on a crowded host, a busy program of that commit got no rings, while `doctor` named no program to restart.

**Cause.** The tickets' programs and the messages had changed, and their versions had not. An agent compares only the programs' names, and it took an old library's silence about a new flag for "not busy".

**Fix.** The programs have new names, and the layout and the messages have version 8. So the package drains the host first, and programs of that commit use TCP until they are restarted, as those of 0.5.0 do.

**Test.** `tests/upgrade/test_versions.py` fails if any of the three differs from the last release under the same version.
