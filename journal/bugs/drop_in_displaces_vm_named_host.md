# The drop-in displaced a container named `host`

**Found by.** A model tester.

**How it showed.** A service's start removed a container of that name, which then had no rings and no errors.

**Cause.** The agent took the machine for the next run of that VM.

**Fix.** The machine gets a number after its name, as a container does whose name is taken.

**Test.** `tests/bugs/services/drop_in_displaces_vm_named_host.py`
