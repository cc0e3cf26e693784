# A removed VM's tenant overrode the next container's

**Found by.** A model tester.

**How it showed.** A VM with `--tenant red` was removed. The next container in that namespace was put in `red`, in place of its network's tenant.

**Cause.** An order ended only when a runtime deleted the last container. Neither `vm remove` nor the plugin's DEL ended it.

**Fix.** Both now make the order lapse, so that it counts only for the containers that it was given for.

**Test.** `tests/bugs/isolation/removed_vms_tenant_overrides_next_container.py`
