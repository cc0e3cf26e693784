# A container whose VM had been renamed died unreported

**Found by.** A tester, a model.

**How it showed.** The operator removed the VM `web`, and added it again as `shop`. When the container was killed, its reader waited for ever and the VM stayed.

**Cause.** The agent looked for a runtime's VM by the name in its enrolment.

**Fix.** It takes whichever VM has the namespace and any enrolment.

**Test.** `tests/bugs/containers/renamed_vms_container_dies_unreported.py`
