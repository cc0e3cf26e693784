# An old copy without its link called off a departure

**Found by.** A tester, a model.

**How it showed.** A state folder was put back from a copy by `rsync -r`, or from one of 0.4.0. The restarted agent put a departed VM on rings, and undid a tenant.

**Cause.** It took a folder with no link for an emptied one, deleted its store, and then believed the old `state.json`.

**Fix.** A folder that has a `state.json` does not count as emptied.

**Test.** `tests/bugs/agent/old_copy_without_link_calls_off_departure.py`
