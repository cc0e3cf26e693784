# A pod that waited over a minute for its restore reset the partners

**Found by.** A model, as an independent tester of [an earlier fix](failed_restore_with_plugin_resets_partner.md).

**How it showed.** They got an error well within their 15 minutes.

**Cause.** After a minute the empty pod was registered as a new owner of the address.

**Fix.** An empty pod is put off for as long as its address is awaited, and gets a restore's fence meanwhile.

**Test.** `tests/bugs/migration/early_pod_resets_checkpointed_container.py`
