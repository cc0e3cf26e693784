# `vm arrive` lost the tenant that the CNI plugin had given

**Found by.** A model, as an independent tester of [an earlier fix](failed_restore_with_plugin_resets_partner.md).

**How it showed.** A container that was moved by CRIU alone landed in the empty tenant.

**Cause.** The plugin's ADD had been put off, so there was no tenant to keep.

**Fix.** The agent keeps the enrolments that it has put off, and `add` and `arrive` take the tenant from them.

**Test.** `tests/bugs/migration/arrival_after_plugin_loses_tenant.py`
