# With the CNI plugin, a reload during a restore reset its connections

**Found by.** A model, as an independent tester of [an earlier fix](failed_restore_with_plugin_resets_partner.md).

**How it showed.** Both ends got `ECONNRESET`.

**Cause.** The next worker registered the plugin's file as a new owner of the address, before it had any socket.

**Fix.** A worker puts off the files that it finds by the same rule as the requests.

**Test.** `tests/bugs/migration/reload_in_restore_with_plugin_resets_partner.py`
